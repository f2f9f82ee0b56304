// This file says how requests reach one node, past whatever proxies stand between.
import type { Client } from 'viem'
import { ViemRoute } from './viem-route.js'

export type Fetch = (url: string, init: RequestInit) => Promise<Response>

/** What a node that the user has named may need beyond its URL. */
export type Access = {
  /** Goes to every `fetch`, as in viem's `http`. In Node, its `headers` also open every WebSocket. */
  fetchOptions?: Omit<RequestInit, 'body'> | undefined
  /** Replaces `fetch`, as in viem's `http`. */
  fetchFn?: Fetch | undefined
  /** Replaces `new WebSocket`, such as to add a token or an outgoing proxy to `sequenced`. */
  webSocketFn?: ((url: string, headers: Record<string, string>) => WebSocket | Promise<WebSocket>) | undefined
}

/** Returns what every other node gets of it: in Node, the `dispatcher` that leads through an outgoing proxy. */
export function sharedAccess({ fetchOptions = {} }: Access): Access {
  return 'dispatcher' in fetchOptions ? { fetchOptions: { dispatcher: fetchOptions.dispatcher } as RequestInit } : {}
}

/** The statuses with which a proxy asks for credentials. */
const denials = [401, 403, 407]

const isNode = () => typeof process === 'object' && process.release?.name === 'node'

/** Parses the URL of a node. Its error does not quote the URL, any part of which may be a password. */
export function parseUrl(text: string): URL {
  const url = URL.canParse(text) ? new URL(text) : undefined
  // In http://desk:12/34@host, the start of the password passes for a port.
  if (url && /^https?:$/.test(url.protocol) && (url.username || url.password || !url.port || !text.includes('@'))) return url
  throw new TypeError('a URL has the form http://[USER:PASSWORD@]HOST[:PORT][/PATH][?key=API_KEY], or the same with https')
}

/** The way to one node. */
export class Link {
  /** The only part of the URL that errors may quote. The user, the password, the path and the query can each hold a secret. */
  readonly origin: string
  /** The node's place among its equals, in the order in which this client fails over. */
  readonly rank = Math.random()
  /** Has no user or password, which `fetch` refuses. */
  private readonly url: URL
  private readonly login: { username: string; password: string }
  private readonly headers: Headers
  private readonly viem: ViemRoute | undefined
  private hasAnswered = false
  /** An API key that the node gets as a Bearer token, and in the query of a WebSocket. */
  bearerKey: string | undefined

  /** `transport` is viem's, if that leads to this node. It takes over if only it gets through. */
  constructor(
    /** The URL as it was given. */
    readonly id: string,
    private readonly access: Access = {},
    transport?: Client['transport'],
  ) {
    this.url = parseUrl(id)
    this.origin = this.url.origin
    const { username, password } = this.url
    this.login = { username, password }
    Object.assign(this.url, { username: '', password: '', hash: '' })
    this.headers = new Headers(access.fetchOptions?.headers)
    if ((username || password) && !this.headers.has('Authorization'))
      this.headers.set('Authorization', `Basic ${btoa(`${bytesOf(username)}:${bytesOf(password)}`)}`)
    this.viem = transport && new ViemRoute(transport, (init) => this.fetchDirectly(undefined, init))
  }

  /** Whether an objection to a whole message looks like the answer to one of its calls, as it does through viem's transport. */
  get blursObjections(): boolean {
    return this.viem?.isNeeded ?? false
  }

  /** Sends a request to the node's URL, or to a path below it. */
  async fetch(path: string | undefined, init: RequestInit): Promise<Response> {
    if (this.viem?.isNeeded) return this.viem.fetch(path, init)
    try {
      const response = await this.fetchDirectly(path, init)
      if (denials.includes(response.status)) void this.viem?.compare()
      this.hasAnswered ||= response.ok
      return response
    } catch (error) {
      if (!this.hasAnswered) void this.viem?.compare()
      throw error
    }
  }

  private async fetchDirectly(path: string | undefined, init: RequestInit): Promise<Response> {
    const { fetchFn = fetch, fetchOptions } = this.access
    const url = this.urlOf(path)
    const headers = this.plainHeaders()
    if (init.body) headers['content-type'] = 'application/json'
    const response = await fetchFn(url.href, { ...fetchOptions, method: init.body ? 'POST' : 'GET', ...init, headers })
    // A reverse proxy redirects its prefix to the same with a slash, and `fetch` has then made a GET of the call.
    if (path || !response.redirected || new URL(response.url).pathname !== `${url.pathname}/`) return response
    await response.body?.cancel()
    this.url.pathname = `${url.pathname}/`
    return this.fetchDirectly(path, init)
  }

  private urlOf(path: string | undefined): URL {
    const url = new URL(this.url)
    if (path) url.pathname = `${url.pathname.replace(/\/$/, '')}/${path}`
    return url
  }

  /** Returns a plain object, so that a `fetchFn` can spread it. */
  private plainHeaders(): Record<string, string> {
    const headers: Record<string, string> = {}
    this.headers.forEach((value, name) => (headers[name] = value))
    if (this.bearerKey) headers.authorization = `Bearer ${this.bearerKey}`
    return headers
  }

  /** Reports whether a WebSocket would carry all that a request over HTTP does. */
  get allowsSockets(): boolean {
    if (this.access.webSocketFn) return true
    if (this.access.fetchFn || this.viem?.isNeeded || 'dispatcher' in (this.access.fetchOptions ?? {})) return false
    return isNode() || Object.keys(this.plainHeaders()).every((name) => name === 'authorization' && this.bearerKey)
  }

  /** Begins to open a WebSocket. A browser cannot send headers on one, so the API key and the password are in the URL. */
  async openSocket(path?: string): Promise<WebSocket> {
    const url = new URL(this.urlOf(path).href.replace(/^http/, 'ws'))
    if (this.bearerKey && !url.searchParams.has('key')) url.searchParams.set('key', this.bearerKey)
    if (this.access.webSocketFn) return this.access.webSocketFn(url.href, this.plainHeaders())
    // Node's own WebSocket cannot be ended without the gateway's answer, and keeps the program alive until then.
    // @ts-expect-error ws has no types of its own.
    if (isNode()) return new (await import('ws')).WebSocket(url, { headers: this.plainHeaders() })
    const { WebSocket } = await import('isows') // A bundle's copy throws where there is no WebSocket, even if unused.
    return new WebSocket(Object.assign(url, this.login))
  }
}

/** Undoes the percent escapes of a URL's part, and returns one character for each byte. */
function bytesOf(escaped: string): string {
  return escaped.replace(/%([0-9a-f]{2})/gi, (_, hex) => String.fromCharCode(Number.parseInt(hex, 16)))
}

/** Sends a node an empty request, and reports whether any answer came. */
export function answersProbe(link: Link, signal: AbortSignal): Promise<boolean> {
  return link
    .fetch(undefined, { signal })
    .then((response) => response.text())
    .then(
      () => true,
      () => false,
    )
}
