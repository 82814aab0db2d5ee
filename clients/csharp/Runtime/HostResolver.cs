#nullable enable

using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Net;
using System.Threading.Tasks;

namespace Subspace
{
    /// <summary>Resolves host names, also while the name server is slow or fails. It is thread-safe.</summary>
    internal static class HostResolver
    {
        // A connection waits this long for a current result, if it has an earlier one.
        private const int MaxRefreshWaitMs = 100;

        private static readonly Dictionary<string, Task> Lookups = new Dictionary<string, Task>();
        private static readonly ConcurrentDictionary<string, IPAddress[]> LastAddresses =
            new ConcurrentDictionary<string, IPAddress[]>();

        /// <summary>A lookup outlives the connection that started it, so the next attempt has its result.</summary>
        public static async Task<IPAddress[]> ResolveHostAsync(string host)
        {
            Task lookup;
            lock (Lookups)
            {
                if (!Lookups.TryGetValue(host, out lookup) || lookup.IsCompleted)
                {
                    Lookups[host] = lookup = RefreshAddressesAsync(host);
                }
            }
            await (LastAddresses.ContainsKey(host) ? Task.WhenAny(lookup, Task.Delay(MaxRefreshWaitMs)) : lookup)
                .ConfigureAwait(false);
            return LastAddresses[host];
        }

        private static async Task RefreshAddressesAsync(string host) =>
            LastAddresses[host] = await Dns.GetHostAddressesAsync(host).ConfigureAwait(false);
    }
}
