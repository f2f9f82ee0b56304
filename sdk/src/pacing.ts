/** How long a loop may compute before it lets the event loop run. */
const sliceMs = 10

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms))
}

/**
 * Returns a function for a long loop to await after each step. Awaiting a signature lets no I/O happen, so without it
 * the answers to other calls would lie unread until those calls had timed out.
 */
export function pacer(): () => Promise<void> {
  let resumedMs = performance.now()
  return async () => {
    if (performance.now() - resumedMs < sliceMs) return
    await sleep(0)
    resumedMs = performance.now()
  }
}

/**
 * Lets a client's calls take turns, oldest first, with at most `limit` under way. A call's timeouts start only with its
 * turn, so that they measure the network, and not the client's own backlog.
 */
export class Turns {
  private running = 0
  private readonly waiting: (() => void)[] = []
  /** The time of `performance.now()` at which the latest pause ends. */
  private resumeMs = 0

  constructor(private readonly limit: number) {}

  /** Whether a call waits for a turn. */
  get areWanted(): boolean {
    return this.waiting.length > 0
  }

  /** Whether a call would get its turn at once. */
  get hasSpare(): boolean {
    return this.running < this.limit
  }

  /** Runs `work` in its turn. The work may wait for another turn only while it stands aside. */
  async take<T>(work: () => Promise<T>): Promise<T> {
    await this.enter()
    try {
      if (performance.now() < this.resumeMs) await sleep(this.resumeMs - performance.now())
      return await work()
    } finally {
      this.leave()
    }
  }

  /** Lets no further work start for a while. */
  pause(ms: number) {
    this.resumeMs = performance.now() + ms
  }

  /** Lends the caller's turn to others while `work` runs, and then waits for a turn again. */
  async standAside<T>(work: () => Promise<T>): Promise<T> {
    this.leave()
    try {
      return await work()
    } finally {
      await this.enter()
    }
  }

  /** Awaits the user's own code, which may take long, or need a turn itself. It stands aside once that has taken `afterMs`. */
  async awaitUser<T>(work: T | Promise<T>, afterMs = sliceMs): Promise<T> {
    let timer: ReturnType<typeof setTimeout> | undefined
    const isSlow = new Promise<boolean>((resolve) => (timer = setTimeout(resolve, afterMs, true)))
    const hasEnded = Promise.allSettled([work]).then(() => false)
    return (await Promise.race([isSlow, hasEnded]).finally(() => clearTimeout(timer))) ? this.standAside(async () => work) : work
  }

  private async enter() {
    if (this.running < this.limit) this.running++
    else await new Promise<void>((resolve) => this.waiting.push(resolve))
  }

  private leave() {
    const next = this.waiting.shift()
    if (next) next()
    else this.running--
  }
}

/** Those who wait for each signal. They share one listener, because Node warns of a leak beyond ten. */
const abortWaiters = new WeakMap<AbortSignal, Set<(reason: unknown) => void>>()

/** Settles as `work` does, or fails with the signal's reason as soon as that aborts. The work is not stopped. */
export function unlessAborted<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    work.then(resolve, reject)
    if (!signal) return
    signal.throwIfAborted()
    const waiters = abortWaiters.get(signal) ?? new Set()
    if (!abortWaiters.has(signal)) signal.addEventListener('abort', () => waiters.forEach((fail) => fail(signal.reason)))
    abortWaiters.set(signal, waiters.add(reject))
    const leave = () => waiters.delete(reject)
    work.then(leave, leave)
  })
}
