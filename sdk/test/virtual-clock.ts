// Importing this file gives the process a clock on which time passes only while the event loop is idle, and then much faster than
// on the real one. So neither a slow host nor a pause of the process makes a timer of the SDK or of a test run out.
import { performance as realPerformance } from 'node:perf_hooks'
import { setTimeout as realTimeout } from 'node:timers'

/** How much time passes at most for each idle millisecond. The rest is slack for the work of the kernel and of other threads. */
const stepMs = 20
/** Timers are due at multiples of this, so that many share a tick. */
const grainMs = 10

const [startMs, startDateMs] = [Math.ceil(performance.now()), Date.now()]
let nowMs = startMs
const timers = new Set<Timer>()

class Timer {
  dueMs = 0
  keepsAlive = true

  constructor(
    readonly run: () => void,
    private readonly delayMs: number,
    readonly repeats: boolean,
  ) {
    this.refresh()
  }

  refresh() {
    this.dueMs = this.delayMs >= 1 ? Math.ceil((nowMs + this.delayMs) / grainMs) * grainMs : nowMs
    timers.delete(this)
    timers.add(this)
    ticker.ref()
    return this
  }

  ref() {
    this.keepsAlive = true
    ticker.ref()
    return this
  }

  unref() {
    this.keepsAlive = false
    return this
  }
}

let idleMs = 0

/** Runs the next timer if that is due. Otherwise it lets time pass, if the event loop has waited since the last tick. */
function tick() {
  let next: Timer | undefined
  let keepsAlive = false
  for (const timer of timers) {
    if (!next || timer.dueMs < next.dueMs) next = timer
    keepsAlive ||= timer.keepsAlive
  }
  const { idle } = realPerformance.eventLoopUtilization()
  if (next && next.dueMs > nowMs && idle - idleMs > 0.2) nowMs = Math.min(next.dueMs, nowMs + stepMs)
  idleMs = idle
  ticker.refresh()
  if (!keepsAlive) ticker.unref()
  for (const timer of [...timers].filter(({ dueMs }) => dueMs <= nowMs).sort((a, b) => a.dueMs - b.dueMs)) {
    if (!timers.delete(timer)) continue
    if (timer.repeats) timer.refresh()
    timer.run()
  }
}

const ticker = realTimeout(tick, 1).unref()
const start = (repeats: boolean) => (run: (...args: unknown[]) => void, ms = 0, ...args: unknown[]) => new Timer(() => run(...args), ms, repeats)
const clear = (timer: Timer) => void timers.delete(timer)
Object.assign(globalThis, { setTimeout: start(false), setInterval: start(true), clearTimeout: clear, clearInterval: clear })
performance.now = () => (nowMs += 0.001) // No two moments are the same, and a loop that waits for the clock ends.
Date.now = () => startDateMs + Math.floor(nowMs - startMs)
AbortSignal.timeout = (ms) => {
  const controller = new AbortController()
  setTimeout(() => controller.abort(new DOMException('The operation was aborted due to timeout', 'TimeoutError')), ms).unref()
  return controller.signal
}
