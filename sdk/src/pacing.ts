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
