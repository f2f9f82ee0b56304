// A client takes the signers, the domain and the prices from its gateways. So over plain HTTP, anyone on the way could forge a
// receipt that verifies. promise/testdata/urls.json has the cases, which the Go client shares.
import { parseUrl } from './link.js'

/** The names that the Internet's DNS does not have. */
const localName = /^[^.]*$|\.(localhost|local|internal|lan|test|invalid)$/
/** The IPv4 addresses that the Internet does not route. */
const localIpv4 = /^(0\.0\.0\.0$|127\.|10\.|192\.168\.|169\.254\.|172\.(1[6-9]|2\d|3[01])\.|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7])\.)/
/** The same for IPv6, as `URL` writes them. */
const localIpv6 = /^\[(::1?\]|f[cd][\da-f]{2}:|fe[89ab][\da-f]:)/

/** Reports whether calls to a URL may cross the Internet without TLS. */
export function isExposed({ protocol, hostname }: URL): boolean {
  if (protocol !== 'http:') return false
  const mapped = /^\[::ffff:([\da-f]+):([\da-f]+)\]$/.exec(hostname)?.slice(1).map((half) => Number.parseInt(half, 16))
  const host = mapped?.flatMap((half) => [half >> 8, half & 255]).join('.') ?? hostname.replace(/\.$/, '')
  if (host.startsWith('[')) return !localIpv6.test(host)
  return !(/^[\d.]+$/.test(host) ? localIpv4 : localName).test(host)
}

/** Reports whether a URL that the user has given says that plain HTTP is meant. */
export function acceptsExposure(url: URL): boolean {
  return url.searchParams.has('insecure')
}

/** Returns the gateways' URLs, unless one is exposed and does not say so. */
export function unlessExposed(gateways: readonly string[]): readonly string[] {
  const exposed = gateways.map((text) => parseUrl(text)).find((url) => isExposed(url) && !acceptsExposure(url))
  if (!exposed) return gateways
  const advice = "use https, or accept that with ?insecure at the URL's end"
  throw new TypeError(`${exposed.origin} is plain HTTP beyond a private network, so anyone on the way could forge receipts; ${advice}`)
}
