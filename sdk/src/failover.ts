import { answersProbe, type Link } from './link.js'
import { sleep } from './pacing.js'

/** How long a call that is usually quick may go unanswered before its node is probed. */
const suspectAfterMs = 200
/** How long the suspect has for its probe before other nodes are probed too. */
const headStartMs = 100
/** How much longer it has once another has answered, beyond the time that the other took. */
export const lastChanceMs = 50
/** How long a check lasts if no node answers. */
export const maxCheckMs = 2_000
/** How many other nodes a check probes. One of them may have failed with the suspect. */
const maxAlternatives = 2
/** The least time between two questions whether a client's own node works again. */
const returnPauseMs = 2_000
/** The bound on that time, which doubles whenever the client has to leave again within this bound. */
export const maxReturnPauseMs = 30_000

/**
 * Tells a silent node from a slow call. A node is silent if it does not answer an empty request although another node
 * does. So neither a slow link of the client's own, nor an outage behind the nodes, makes one silent.
 */
export class Silences {
  private readonly checks = new Map<Link, Promise<boolean>>()

  /** Checks a node every `suspectAfterMs` until the result is called, and calls `onSilence` if it is silent. */
  watch(node: Link, nodes: readonly Link[], onSilence: () => void): () => void {
    let isStopped = false
    const check = async () => {
      if (await this.isSilent(node, nodes)) onSilence()
      else if (!isStopped) timer = setTimeout(check, suspectAfterMs)
    }
    let timer = setTimeout(check, suspectAfterMs)
    return () => {
      isStopped = true
      clearTimeout(timer)
    }
  }

  /** Callers share a check, and its result stands for `headStartMs`. */
  private isSilent(node: Link, nodes: readonly Link[]): Promise<boolean> {
    let check = this.checks.get(node)
    if (!check) {
      check = checkSilence(node, nodes)
      this.checks.set(node, check)
      void check.then(() => setTimeout(() => this.checks.delete(node), headStartMs))
    }
    return check
  }
}

/** Returns the other nodes that a check of one probes. */
export function alternativesTo(node: Link, nodes: readonly Link[]): Link[] {
  const at = nodes.indexOf(node)
  return [...nodes.slice(at + 1), ...nodes.slice(0, Math.max(at, 0))].slice(0, maxAlternatives)
}

async function checkSilence(node: Link, nodes: readonly Link[]): Promise<boolean> {
  const others = alternativesTo(node, nodes)
  if (others.length === 0) return false
  const suspicion = new AbortController()
  const { signal } = suspicion
  const limit = setTimeout(() => suspicion.abort(), maxCheckMs)
  const cleared = answersProbe(node, signal).then(() => false)
  const isOutdoneBy = async (other: Link) => {
    await sleep(headStartMs)
    const began = performance.now()
    if (!(await answersProbe(other, signal))) return cleared
    await sleep(performance.now() - began + lastChanceMs)
    return true
  }
  const isSilent = await Promise.race([cleared, ...others.map(isOutdoneBy)])
  clearTimeout(limit)
  suspicion.abort()
  return isSilent
}

/**
 * Says when a client that has left its own node should ask whether that works again. Clients that go back spread out
 * as they began.
 */
export class Return {
  private pauseMs = returnPauseMs
  /** Undefined until the client is seen to be away. */
  private dueMs: number | undefined
  private returnedMs = -Infinity

  /** Is called while the client is away. It is true once in each pause, at a random time, so that a crowd spreads. */
  isDue(): boolean {
    const now = performance.now()
    const hasJustLeft = this.dueMs === undefined
    if (now < (this.dueMs ?? now)) return false
    if (hasJustLeft) {
      const isAgain = now - this.returnedMs < maxReturnPauseMs
      this.pauseMs = isAgain ? Math.min(2 * this.pauseMs, maxReturnPauseMs) : returnPauseMs
    }
    this.dueMs = now + this.pauseMs * (1 + Math.random())
    return !hasJustLeft
  }

  /** Puts the next question off by one to two `maxReturnPauseMs`. */
  postpone() {
    this.pauseMs = returnPauseMs
    this.dueMs = performance.now() + maxReturnPauseMs * (1 + Math.random())
  }

  /** Notes that the client has gone back. */
  done() {
    this.dueMs = undefined
    this.returnedMs = performance.now()
  }
}
