#nullable enable

using System;
using System.Collections.Generic;
using System.Net.Security;
using System.Threading.Tasks;
using Subspace.V1;

namespace Subspace
{
    public sealed class ClientOptions
    {
        /// <summary>tls://host:port or tcp://host:port of at least one node, all with one scheme.</summary>
        public IReadOnlyList<string> Urls { get; set; } = Array.Empty<string>();
        public string Token { get; set; } = "";
        /// <summary>Called when the server refuses the token. Without it, or if it fails, the client closes.</summary>
        public Func<Task<string>>? RefreshToken { get; set; }
        /// <summary>Replaces the platform's check of a node's certificate. It runs on the thread pool.</summary>
        public RemoteCertificateValidationCallback? ValidateCertificate { get; set; }
        public Focus? Focus { get; set; }
        /// <summary>The application understands ViewDegradation. Otherwise a degraded view is incomplete.</summary>
        public bool AcceptsDegradedViews { get; set; }
        /// <summary>Ignores redirects and advertised nodes, as is necessary behind a load balancer.</summary>
        public bool UsesOnlyGivenUrls { get; set; }
        /// <summary>How long a request is retried, and a login awaited.</summary>
        public TimeSpan RequestTimeout { get; set; } = TimeSpan.FromSeconds(30);
    }
}
