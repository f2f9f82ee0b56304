import type { Link } from './link.js'
import { type Turns, unlessAborted } from './pacing.js'

/** How long a batch of requests keeps its turn while others wait for one. */
const yieldAfterMs = 100
/** The size of the largest batch that shares a WebSocket. On a slow link it delays the others. */
const maxSharedBytes = 16 << 10
/** How long a WebSocket may take to open, before its calls use HTTP instead. */
const openTimeoutMs = 1_000
/** How long after its dial a WebSocket that has failed is tried again. */
const redialAfterMs = 5_000
/** On a WebSocket, the IDs of batch n begin at n times this. No shared batch has as many calls. */
const idsPerBatch = 1_000

/** A node, and the path below its URL. */
type Target = { link: Link; path: string | undefined }

/** One attempt at an urgent batch. If it may wait in the book, then its caller has one of `turns`. */
type Attempt = { target: Target; body: string; signal: AbortSignal; turns?: Turns }

/**
 * A request may wait in the sequencers' book for seconds, and over HTTP it keeps a connection meanwhile. If others wait
 * for a turn, such a request lends its own. It still has its connection, so until it ends, urgent calls share a WebSocket.
 */
export class Overflow {
  /** Exists while `waiting` is above 0. Once the WebSockets are open, that ends within the time of one attempt. */
  private current?: SocketSet
  /** The number of HTTP attempts that lend their turn. */
  private waiting = 0

  /** Returns the answer to an attempt, which goes to a WebSocket at `target` if need be. */
  async send({ target, body, signal, turns }: Attempt, overHttp: () => Promise<string>): Promise<string> {
    if (body.length > maxSharedBytes) return overHttp()
    const shared = await this.current?.use(target, async (opening) => {
      const socket = await unlessAborted(opening, signal)
      if (!socket?.isOpen) return undefined
      const answer = unlessAborted(socket.send(body), signal)
      return turns && (await isWantedBefore(turns, answer)) ? turns.standAside(() => answer) : answer
    })
    if (shared !== undefined) return shared
    const answer = overHttp()
    return turns && (await isWantedBefore(turns, answer)) ? this.lendTurn(target, turns, answer) : answer
  }

  private lendTurn(target: Target, turns: Turns, answer: Promise<string>): Promise<string> {
    this.current ??= new SocketSet()
    this.waiting++
    const ended = settled(answer).then(() => {
      if (--this.waiting === 0) this.current = undefined
    })
    return this.current.use(target, async (opening) => {
      const socket = await Promise.race([opening, ended])
      return socket?.isOpen ? turns.standAside(() => answer) : answer
    })
  }
}

async function settled(work: Promise<unknown>) {
  await Promise.allSettled([work])
}

/** Looks every `yieldAfterMs` whether others wait for a turn, and reports whether they did before the answer came. */
function isWantedBefore(turns: Turns, answer: Promise<string>): Promise<boolean> {
  return new Promise((resolve) => {
    const looks = setInterval(() => turns.areWanted && resolve(true), yieldAfterMs)
    void settled(answer).then(() => {
      clearInterval(looks)
      resolve(false)
    })
  })
}

/** Has a WebSocket for each URL, and closes them when its last user has ended. */
class SocketSet {
  private readonly sockets = new Map<string, { opening: Promise<SharedSocket | undefined>; sinceMs: number }>()
  private users = 0

  async use<T>(target: Target, work: (opening: Promise<SharedSocket | undefined>) => Promise<T>): Promise<T> {
    this.users++
    try {
      return await work(this.open(target))
    } finally {
      if (--this.users === 0) for (const { opening } of this.sockets.values()) void opening.then((socket) => socket?.close())
    }
  }

  private async open(target: Target): Promise<SharedSocket | undefined> {
    const url = `${target.link.id} ${target.path}`
    // Some proxies allow no WebSocket.
    const dial = this.sockets.get(url) ?? { opening: openSocket(target).catch(() => undefined), sinceMs: performance.now() }
    this.sockets.set(url, dial)
    const socket = await dial.opening
    const isDue = !socket?.isOpen && performance.now() - dial.sinceMs >= redialAfterMs
    if (isDue && this.sockets.get(url) === dial) this.sockets.delete(url)
    return socket
  }
}

async function openSocket({ link, path }: Target): Promise<SharedSocket> {
  const socket = await link.openSocket(path)
  const shared = new SharedSocket(socket)
  const timeout = setTimeout(() => shared.close(), openTimeoutMs)
  const opened = new Promise((resolve) => socket.addEventListener('open', resolve))
  await unlessAborted(opened, shared.closed).finally(() => clearTimeout(timeout))
  return shared
}

/** Carries any number of batches at once, so that none of them waits for another's answer. */
class SharedSocket {
  private readonly closing = new AbortController()
  readonly closed = this.closing.signal
  private batches = 0
  /** What to do with the answer, by the number of its batch. */
  private readonly pending = new Map<number, (answer: string) => void>()

  constructor(private readonly socket: WebSocket & { terminate?(): void }) {
    socket.addEventListener('message', ({ data }) => this.receive(String(data)))
    socket.addEventListener('error', () => this.close())
    socket.addEventListener('close', () => this.close())
  }

  get isOpen(): boolean {
    return !this.closed.aborted
  }

  close() {
    if (!this.isOpen) return
    this.closing.abort(new Error('the WebSocket has closed'))
    if (this.socket.terminate) this.socket.terminate()
    else this.socket.close()
  }

  send(body: string): Promise<string> {
    const number = ++this.batches
    this.socket.send(shiftIds(JSON.parse(body), number * idsPerBatch))
    return unlessAborted(new Promise((resolve) => this.pending.set(number, resolve)), this.closed)
  }

  private receive(text: string) {
    try {
      const answers = JSON.parse(text)
      const number = Math.floor(answers[0]?.id / idsPerBatch)
      this.pending.get(number)?.(shiftIds(answers, -number * idsPerBatch))
      this.pending.delete(number)
    } catch {
      this.close()
    }
  }
}

/** Adds to the ID of each call or answer of a batch, and encodes the batch. */
function shiftIds(batch: { id: number }[], by: number): string {
  return JSON.stringify(batch.map((item) => ({ ...item, id: item.id + by })))
}
