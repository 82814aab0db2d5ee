#nullable enable

using System;
using Subspace.V1;

namespace Subspace
{
    /// <summary>A failed login or request. It had no effect, unless OutcomeUnknown or PartlyApplied.</summary>
    public sealed class RequestException : Exception
    {
        public RequestException(Error error) : base($"{error.Code}: {error.Message}") => Error = error;

        public Error Error { get; }
        public ErrorCode Code => Error.Code;
    }
}
