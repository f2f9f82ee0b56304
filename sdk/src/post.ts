import { answersProbe, type Link } from './link.js'
import { sleep } from './pacing.js'

/** How long one node may be silent before the call goes to the next node. */
export const attemptTimeoutMs = 2_000
/** How much of an answer counts as progress, so that a node cannot hold a call by sending a byte now and then. */
const progressBytes = 1024
/**
 * The speed of the slowest link that a retry allows for. A node is silent until it has the whole call, and a client
 * cannot see how much of the call is still on the way.
 */
const slowUploadBytesPerMs = 32
/** How long a node may take to answer an empty request when an upload begins. */
const probeTimeoutMs = 5_000
/**
 * Replaces `probeTimeoutMs` after the first probe. By then the upload has filled the queue of a slow link, and a probe
 * may have to pass through it several times in order to connect.
 */
const queuedProbeTimeoutMs = 30_000

/** When a client asks whether its requests wait. That leaves the question some time before `attemptTimeoutMs` ends. */
const waitCheckMs = attemptTimeoutMs - 600
/** So many questions outlast the longest wait. */
const maxWaitChecks = 7

/** Reports an answer that is not a node's, but a proxy's. */
export class StatusError extends Error {}

/** What an urgent call has beyond any other. */
export type Urgency = {
  /** Watches the node for silence, until its result is called. */
  watch(onSilence: () => void): () => void
  /** Reports whether the node is silent only because a request waits in the book. */
  waits(signal: AbortSignal): Promise<boolean>
  /** Gets the answer, with `overHttp` or on a shared WebSocket. */
  route(body: string, signal: AbortSignal, overHttp: () => Promise<string>): Promise<string>
}

/**
 * Posts a body and returns the answer, unless the node is silent for `attemptTimeoutMs`. Only a retry allows for a slow
 * link as well, so that a large call leaves a dead node as soon as a small one does. That allowance can be minutes, so
 * it lasts only while the node answers probes. The retry of a large call is not watched, because on a slow link a probe
 * would wait behind the upload.
 */
export async function post(link: Link, path: string | undefined, body: string, isRetry: boolean, urgency?: Urgency) {
  const attempt = new AbortController()
  const leave = () => attempt.abort(new Error('the node is silent'))
  const abortIn = (ms: number) => setTimeout(leave, ms)
  const allowanceMs = isRetry ? body.length / slowUploadBytesPerMs : 0
  const upload = new AbortController()
  if (allowanceMs > probeTimeoutMs) void probe(link, upload.signal, abortIn)
  let silence = abortIn(attemptTimeoutMs + allowanceMs)
  const stopWatching = allowanceMs > 1_000 ? undefined : urgency?.watch(leave)
  const noteProgress = () => {
    clearTimeout(silence)
    silence = abortIn(attemptTimeoutMs)
  }
  // An attempt that is given up leaves a copy whose fate is unknown, and no later refusal can be believed.
  let checksLeft = maxWaitChecks
  const waitChecks = setInterval(async () => {
    const waits = checksLeft-- > 0 && (await urgency?.waits(upload.signal).catch(() => false))
    if (waits && !upload.signal.aborted) noteProgress()
  }, waitCheckMs)
  const overHttp = async () => {
    const response = await link.fetch(path, { body, signal: attempt.signal })
    if (!response.body) return await response.text()
    const reader = response.body.getReader()
    const decoder = new TextDecoder()
    let text = ''
    let lengthAtProgress = 0
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      text += decoder.decode(chunk.value, { stream: true })
      if (text.length - lengthAtProgress < progressBytes) continue
      lengthAtProgress = text.length
      upload.abort()
      noteProgress()
    }
    if (!response.ok && !text.includes('"jsonrpc"')) throw new StatusError(`answered ${response.status} ${response.statusText}`)
    return text
  }
  try {
    return await (urgency?.route(body, attempt.signal, overHttp) ?? overHttp())
  } finally {
    stopWatching?.()
    clearInterval(waitChecks)
    upload.abort()
    clearTimeout(silence)
    // Node frees the connection only in the next phase of its event loop. A call before that would open another one.
    if (typeof setImmediate === 'function') await new Promise((resolve) => setImmediate(resolve))
  }
}

/** Sends a node empty requests until `signal` aborts. A timer from `startTimer` runs while each is unanswered. */
async function probe(link: Link, signal: AbortSignal, startTimer: (ms: number) => ReturnType<typeof setTimeout>) {
  for (let timeoutMs = probeTimeoutMs; !signal.aborted; timeoutMs = queuedProbeTimeoutMs) {
    const silence = startTimer(timeoutMs)
    await answersProbe(link, signal) // The upload notices a failure by itself.
    clearTimeout(silence)
    await sleep(attemptTimeoutMs)
  }
}
