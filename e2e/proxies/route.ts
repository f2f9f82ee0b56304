// This module describes the route that the Go test has put into the environment.
import { HttpsProxyAgent } from 'https-proxy-agent'
import { ProxyAgent } from 'undici'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'

/** The gateway's URL, with a user and a password. */
export const gateway = process.env.GATEWAY ?? ''
export const proxy = process.env.HTTP_PROXY || process.env.HTTPS_PROXY
/** Node uses no outgoing proxy by itself. These two send `fetch` and everything else through the route's. */
export const fetchOptions = (proxy ? { dispatcher: new ProxyAgent(proxy) } : {}) as RequestInit
export const agent = proxy ? new HttpsProxyAgent(proxy) : undefined

export const ferrow = `${gateway.replace(/\/$/, '')}/chain/ferrow`
export const friend = '0x00000000000000000000000000000000000ca201'
export const newAccount = () => privateKeyToAccount(generatePrivateKey())

/** Splits a URL into what has no secret of a login, and that login. */
export function withoutLogin(text: string) {
  const url = new URL(text)
  const [username, password] = [decodeURIComponent(url.username), decodeURIComponent(url.password)]
  const authorization = `Basic ${Buffer.from(`${username}:${password}`).toString('base64')}`
  return { url: Object.assign(url, { username: '', password: '' }).href, username, password, authorization }
}
