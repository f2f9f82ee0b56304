# Clients work behind proxies, and quote only a URL's origin

**Decision:** errors and logs show only the scheme, host and port of a URL. Clients keep its login, path and query on every request,
and the Go client uses the environment's outgoing proxy. The SDK calls through viem's transport if only that gets through. This holds.

## The problem

An independent check put proxies in front of a gateway, and found bugs 2262 to 2266. No test had used one. `e2e/proxies` now runs every
client, every command with a URL and the dashboard through nginx and tinyproxy. Reading for it found 2267, and it found 2268 itself.

## Secrets

Removing only the password, as net/http does, leaves a token in the user's name, the path or the query, where providers put them.
A URL that cannot be parsed is not quoted at all: in `http://desk:open/sesame@host`, the "invalid port" is the password.

## Outgoing proxies

Addresses in a process's own `network.toml` are called directly, as before. net/http asks a proxy for a tunnel only for HTTPS, and
sends the handshake of a plain WebSocket as an ordinary request, which a proxy need not pass on. So the client asks for that tunnel itself.

## viem's hooks

viem shows its transport's URL and `fetchOptions`, and hides `fetchFn` and `onFetchRequest`.

| option | why not, or the cost |
| --- | --- |
| The same hooks as options of `keelhaulActions` | Kept, but alone it leaves the default broken. |
| Always call through the transport | It sends one call at a time, so a pipeline's 256 requests would take 256 round trips. |
| **Call through it once it has succeeded where a plain request is refused** | That slowness, only for those who need it. The transport has one URL, so a chain's endpoint now serves all of Keelhaul's methods, and `keelhaul_readChain`. |

## Wrong guesses

- The first version of the test ran on a network that lists its gateways, so a client could have failed over to one, past nginx.
- `remove-chain` passed with a wrong password. On a test network it reads no balances, so it now has a network of its own.
