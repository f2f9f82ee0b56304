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

  constructor(private readonly limit: number) {}

  /** Runs `work` in its turn. The work must not wait for another turn. */
  async take<T>(work: () => Promise<T>): Promise<T> {
    if (this.running < this.limit) this.running++
    else await new Promise<void>((resolve) => this.waiting.push(resolve))
    try {
      return await work()
    } finally {
      const next = this.waiting.shift()
      if (next) next()
      else this.running--
    }
  }
}
