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
