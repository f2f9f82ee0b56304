// A gateway limps if it answers, but a request would be clearly quicker by way of another. Its answer to a probe says how
// far away the leader is, and the probe itself shows how far away the gateway is. The Go client has the same rules.
import { alternativesTo, lastChanceMs, maxCheckMs } from './failover.js'
import type { Link } from './link.js'
import { sleep } from './pacing.js'

/** A client checks its gateway after `slowCallsToCheck` calls that each took this long or longer. */
const slowCallMs = 8
const slowCallsToCheck = 3
/** The least time between two checks. */
const checkPauseMs = 1_000
/** The least round trip to the leader with which a gateway can limp. */
const farLeaderMs = 5

/** The two round trips of a request through one gateway. */
export type Way = { toGatewayMs: number; toLeaderMs: number }

/**
 * Reports whether a client should leave its own way for the other. That must be clearly quicker, and its gateway in far
 * better shape, so that clients do not crowd from one overloaded gateway to the next.
 */
export function limpsBeside(own: Way, other: Way): boolean {
  const isQuicker = other.toGatewayMs + other.toLeaderMs < ((own.toGatewayMs + own.toLeaderMs) * 3) / 4 - 3
  return isQuicker && isFarBeside(own, other)
}

function isFarBeside(own: Way, other: Way): boolean {
  return own.toLeaderMs >= Math.max(farLeaderMs, 3 * other.toLeaderMs)
}

/**
 * Reports whether a client that has left its own way should come back from the other. That takes more than not to limp: the
 * margins are half as large, and a delay that both gateways have excuses nothing.
 */
export function isFitBeside(own: Way, other: Way): boolean {
  return !isSlower(own, other) || own.toLeaderMs < Math.max(farLeaderMs, other.toLeaderMs + farLeaderMs / 2)
}

/** Reports whether a way is slower than the other by more than probes vary. */
function isSlower(own: Way, other: Way): boolean {
  return other.toGatewayMs + other.toLeaderMs < ((own.toGatewayMs + own.toLeaderMs) * 7) / 8 - 1.5
}

/** Measures the way through a gateway, if that answers and has a leader. It never fails. */
async function probeWay(link: Link, signal: AbortSignal): Promise<Way | undefined> {
  try {
    const began = performance.now()
    const response = await link.fetch(undefined, { signal })
    const toGatewayMs = performance.now() - began
    await response.text()
    const toLeaderMs = response.headers.get('Server-Timing')?.match(/\bleader;dur=(\d{1,7}(?:\.\d+)?)/)?.[1]
    return toLeaderMs ? { toGatewayMs, toLeaderMs: Number(toLeaderMs) } : undefined
  } catch {
    return undefined
  }
}

/**
 * Finds the first of `others` beside which a gateway limps. They are probed only if the leader is far from that gateway. A
 * probe may have to connect, so both are probed again if the other is nearer to the leader.
 */
async function findBetter(link: Link, others: readonly Link[]): Promise<Link | undefined> {
  const signal = AbortSignal.timeout(maxCheckMs)
  const first = await probeWay(link, signal)
  if (!first || first.toLeaderMs < farLeaderMs) return undefined
  const ifBetter = async (other: Link) => {
    const itsFirst = await probeWay(other, signal)
    const own = itsFirst && isFarBeside(first, itsFirst) && (await probeWay(link, signal))
    const way = own && (await probeWay(other, signal))
    if (!own || !way || !limpsBeside(own, way)) throw new Error('it is no better')
    return other
  }
  // The order decides, and not who answers soonest, or all clients would go to the nearest gateway.
  const began = performance.now()
  const checks = others.map(ifBetter)
  const soonest = await Promise.any(checks).catch(() => undefined)
  if (!soonest || soonest === others[0]) return soonest
  const patience = sleep(performance.now() - began + lastChanceMs).then(() => soonest)
  return Promise.race([checks[0], patience]).catch(() => soonest)
}

/** Is `probeWay`, in which the quicker of two probes counts, since one may have to connect, or meet a pause. */
async function probeTwice(link: Link, signal: AbortSignal): Promise<Way | undefined> {
  const first = await probeWay(link, signal)
  const way = await probeWay(link, signal)
  return first && way && { ...way, toGatewayMs: Math.min(first.toGatewayMs, way.toGatewayMs) }
}

/** Reports whether a gateway is fit beside the current one, or either does not say where its leader is. */
export async function isFitAgain(link: Link, current: Link): Promise<boolean> {
  const signal = AbortSignal.timeout(maxCheckMs)
  const own = await probeTwice(link, signal)
  if (!own || own.toLeaderMs < farLeaderMs) return !signal.aborted
  const other = await probeTwice(current, signal)
  return !other || isFitBeside(own, other)
}

/** Says how a gateway compares with the current one, unless either does not say where its leader is. */
export async function compare(link: Link, current: Link): Promise<'slower' | 'as quick' | 'quicker' | undefined> {
  const signal = AbortSignal.timeout(maxCheckMs)
  const way = await probeTwice(link, signal)
  const own = way && (await probeTwice(current, signal))
  if (!way || !own) return undefined
  if (isSlower(way, own)) return 'slower'
  return isSlower(own, way) ? 'quicker' : 'as quick'
}

/** Says when to check whether a client's gateway limps. */
export class Limps {
  private slowCalls = 0
  private dueMs = -Infinity

  /** Is given the time that a call for a promise took at a gateway. Returns a better gateway, if a check is due and finds one. */
  async note(tookMs: number, link: Link, links: readonly Link[]): Promise<Link | undefined> {
    if (tookMs < slowCallMs || links.length < 2) return undefined
    // Clients that check later see what the earlier ones' leaving has done.
    if (++this.slowCalls === slowCallsToCheck) this.dueMs = Math.max(this.dueMs, performance.now()) + Math.random() * checkPauseMs
    if (this.slowCalls < slowCallsToCheck || performance.now() < this.dueMs) return undefined
    this.slowCalls = 0
    this.dueMs = Infinity
    const better = await findBetter(link, alternativesTo(link, links))
    this.dueMs = performance.now() + checkPauseMs
    return better
  }
}
