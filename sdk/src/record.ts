import type { Address, Hash, Hex } from 'viem'
import { asKeelhaulError, isBusy, isForgotten, isTransient, isReason, KeelhaulError } from './errors.js'
import { hashPromise, parseQuantity, parseStatement, type Receipt, type Wire } from './receipt.js'
import { type EndpointPool, type Method, RpcCall } from './endpoint-pool.js'
import type { Filter, Judged, Reading, Recorded, Verdict } from './events.js'
import { Feed } from './feed.js'
import { sleep, Turns, unlessAborted } from './pacing.js'

const pollIntervalMs = 200
/**
 * How many more blocks than whole intervals a span of time can hold: one for the rest of the span, and one because a
 * late block is followed by an early one.
 */
const spareBlocks = 2n
/**
 * How long a promise may stay out of the record before the client claims it. An honest operator publishes a promise
 * within a settlement block or two, and claiming a published promise does no harm.
 */
const claimDelayMs = 3_000
/**
 * How many reads of verdicts, batches of claims, reads of balances and reads of events are under way at once. With the
 * client's other calls, they stay within the 100 connections that a gateway allows one address.
 */
const [pollTurns, claimTurns, balanceTurns, streamTurns] = [16, 8, 8, 8]
/**
 * How many claims share a turn. A claim is answered only by the next settlement block, so one at a time, a backlog of
 * claims would outlast their claim window. Many more would exceed what a gateway relays at once.
 */
const maxClaimsInBatch = 32
/**
 * How long polls, and claims, stop after a node was too busy for them. Claims expire and verdicts do not, so claims come
 * back sooner, and get most of a rate limit.
 */
const [pollPauseMs, claimPauseMs] = [1_000, 250]

type Topic = 'promises' | 'verdicts'

/** A subscription's filter, and how it is read. */
type Stream = Filter & Reading

/** The part of a settlement block that says where a stream starts. */
type BlockSummary = { number: bigint; timeMs: number; nextSequence: bigint; intervalMs: bigint }

/** A claim that runs by itself, so that no poll can hold it up. */
type LaterClaim = {
  cancel(): void
  /** Set once the claim has been answered or canceled. It is empty if the claim was canceled. */
  end?: { isRecorded?: boolean; refusal?: unknown }
}

/** One call of `waitForVerdict`, with its latest claim. It is over once it has returned or thrown. */
type Wait = { receipt: Receipt; signal: AbortSignal | undefined; claim: LaterClaim; isOver: boolean }

/** Gives access to the settlement chain's published blocks, through gateways or settlement members. */
export class SettlementRecord {
  /** Neither polls nor claims wait for the other, and an outage of settlement holds up no request for a promise. */
  private readonly polls = new Turns(pollTurns)
  private readonly claims = new Turns(claimTurns)
  private readonly balances = new Turns(balanceTurns)
  private readonly streams = new Turns(streamTurns)
  private readonly feed = new Feed(this)
  private readonly unsentClaims: { call: RpcCall<Hash>; done: () => void; signal?: AbortSignal }[] = []

  constructor(private readonly pool: EndpointPool) {}

  /** Reads a verdict in its turn, unless `throwIfUnwanted` throws by then. */
  verdict(receipt: Receipt, throwIfUnwanted = () => {}, signal?: AbortSignal): Promise<Verdict> {
    void this.pool.keepListed()
    return this.polls.take(() => {
      throwIfUnwanted()
      return this.readVerdict(receipt, { signal }).catch((error) => {
        if (isBusy(error)) this.polls.pause(pollPauseMs)
        throw error
      })
    })
  }

  private async readVerdict({ promise }: Receipt, how: Pick<Method, 'brief' | 'signal'>): Promise<Verdict> {
    return this.pool.call({ name: 'keelhaul_getVerdict', ...how }, parseVerdict, promise.sequence, hashPromise(promise))
  }

  /** Reports whether the receipt's promise is in the record, or enters it within `claimDelayMs`. */
  async isRecordedSoon(receipt: Receipt): Promise<boolean> {
    for (const end = Date.now() + claimDelayMs; Date.now() < end; await sleep(pollIntervalMs)) {
      const verdict = await this.readVerdict(receipt, { brief: true }).catch(() => undefined)
      if (verdict && verdict.status !== 'unknown') return true
    }
    return false
  }

  /** Claims a promise. If `signal` aborts while the claim waits for its turn, the claim is not sent. */
  async claim(receipt: Receipt, signal?: AbortSignal): Promise<Hash> {
    const hash = hashPromise(receipt.promise)
    const accept = (claimed: Hash) => {
      if (claimed !== hash) throw new Error('the answer to the claim names another promise')
      return hash
    }
    const call = new RpcCall([receipt], accept)
    await new Promise<void>((done, fail) => {
      this.unsentClaims.push({ call, done, signal })
      this.claims.take(() => this.sendClaims()).catch(fail)
    })
    if (call.outcome.error) throw call.outcome.error
    return call.outcome.result
  }

  /** Sends the oldest unsent claims as one batch. An earlier turn may have left none. */
  private async sendClaims() {
    const claims = this.unsentClaims.splice(0, maxClaimsInBatch)
    const calls = claims.filter(({ signal }) => !signal?.aborted).map(({ call }) => call)
    await this.pool.batch({ name: 'keelhaul_claim', writes: true }, calls)
    if (calls.some(({ outcome }) => isBusy(outcome.error))) this.claims.pause(claimPauseMs)
    for (const { done } of claims) done()
  }

  balance(address: Address): Promise<bigint> {
    const accept = (wei: Hex) => parseQuantity(wei, 256)
    return this.balances.take(() => this.pool.call({ name: 'keelhaul_getBalance' }, accept, address))
  }

  /** Returns the verdict from the wait's own polls, or from a feed if that has it first. */
  async waitForVerdict(receipt: Receipt, signal?: AbortSignal): Promise<Verdict> {
    const wait: Wait = { receipt, signal, claim: this.claimLater(receipt, signal), isOver: false }
    let leave = () => {}
    try {
      return await new Promise<Verdict>((resolve, reject) => {
        leave = this.feed.join(receipt.promise, { noteRecorded: () => wait.claim.cancel(), noteJudged: resolve })
        unlessAborted(this.pollUntilJudged(wait), signal).then(resolve, reject)
      })
    } finally {
      wait.isOver = true
      wait.claim.cancel()
      leave()
    }
  }

  private async pollUntilJudged(wait: Wait): Promise<Verdict> {
    const { receipt, signal } = wait
    const throwIfUnwanted = () => {
      signal?.throwIfAborted()
      if (wait.isOver) throw new Error('the wait is over')
    }
    let wasClaimed = false
    for (; ; await sleep(pollIntervalMs)) {
      throwIfUnwanted()
      // A claim for an old promise is refused even if the promise is in the record. So the answer to a claim counts
      // only together with a verdict that was read after it.
      const { end } = wait.claim
      // An operator could hide a promise by giving it a sequence number that was pruned or lost long ago. So such an error is
      // final only after the promise has been claimed, and the claim has had time to take effect.
      let pruned: unknown
      const verdict = await this.verdict(receipt, throwIfUnwanted, signal).catch((error) => {
        if (!isForgotten(error)) return ignoreIfTransient(error)
        pruned = error
      })
      if (verdict?.status === 'honored' || verdict?.status === 'broken') return verdict
      if (verdict?.status === 'pending') wait.claim.cancel()
      const isMissing = verdict?.status === 'unknown' || pruned
      if (!isMissing || !end || wait.isOver) continue
      if (end.refusal || (pruned && wasClaimed)) throw pruned ?? end.refusal
      // A node has said that the promise is in the record, and this one does not show it.
      wasClaimed = end.isRecorded === true
      wait.claim = this.claimLater(receipt, signal)
    }
  }

  /** Claims a promise after `claimDelayMs`, and repeats the claim until it is answered, canceled or aborted. */
  private claimLater(receipt: Receipt, signal?: AbortSignal): LaterClaim {
    const canceled = new AbortController()
    const attempt = async () => {
      if (signal?.aborted) return
      try {
        await this.claim(receipt, canceled.signal)
        claim.end ??= { isRecorded: true }
      } catch (refusal) {
        if (!isTransient(refusal)) claim.end ??= { refusal }
        if (!claim.end) timer = setTimeout(attempt, pollIntervalMs)
      }
    }
    let timer = setTimeout(attempt, claimDelayMs)
    const claim: LaterClaim = {
      cancel() {
        claim.end ??= {}
        clearTimeout(timer)
        canceled.abort()
      },
    }
    return claim
  }

  promises(filter: Filter, reading: Reading = { intervalMs: pollIntervalMs }): AsyncGenerator<Recorded> {
    return this.subscribe('promises', { ...filter, ...reading }, performance.now(), (item: Wire<Recorded>) => ({
      ...parseStatement(item),
      promiseHash: item.promiseHash,
      settlementBlock: BigInt(item.settlementBlock),
    }))
  }

  verdicts(filter: Filter, reading: Reading = { intervalMs: pollIntervalMs }): AsyncGenerator<Judged> {
    return this.subscribe('verdicts', { ...filter, ...reading }, performance.now(), (item: Wire<Judged>) => ({
      ...item,
      ...parseVerdict(item),
      sequence: BigInt(item.sequence),
    }))
  }

  private async *subscribe<T>(topic: Topic, stream: Stream, openedMs: number, parse: (item: Wire<T>) => T) {
    const { signal, intervalMs, retryPauseMs = 0, beneficiaries, ...start } = stream
    type Page = { items: Wire<T>[]; next: { from: Hex }; more: boolean; ageMs?: Hex; genesis?: Hash }
    const accept = ({ items, next, more, ageMs = '0x0', genesis }: Page) => {
      parseQuantity(next.from) // Without a cursor, the stream would skip to the present.
      return { items: items.map(parse), next: next as object, more, ageMs: parseQuantity(ageMs), genesis }
    }
    let cursor: object = start
    let genesis: Hash | undefined // that of the first page
    let hasPosition = start.from !== undefined
    const nextPage = async () => {
      if (signal?.aborted) return // It was aborted while it waited for its turn.
      void this.pool.keepListed()
      const params = beneficiaries ? [topic, cursor, beneficiaries()] : [topic, cursor]
      const page = await this.pool.call({ name: 'keelhaul_getEvents', retryPauseMs, signal }, accept, ...params)
      genesis ??= page.genesis
      // A successor's record starts anew, so the history that the cursor points into is gone.
      if (page.genesis !== genesis)
        throw new KeelhaulError('pruned', 'pruned: the nodes now serve another network; make a new client')
      if (hasPosition || performance.now() - openedMs <= page.ageMs) return page
      // The node has started the stream after its newest block, which may have come since the opening.
      return { items: [], next: { ...start, from: await this.positionAt(topic, openedMs) }, more: true }
    }
    for (;;) {
      signal?.throwIfAborted()
      const read = this.streams.take(nextPage).catch((error) => ignoreIfTransient(asKeelhaulError(error)))
      const page = await unlessAborted(read, signal)
      if (page) yield* page.items
      if (!page?.more) await sleep(intervalMs)
      cursor = page?.next ?? cursor
      hasPosition ||= page !== undefined
    }
  }

  /**
   * Returns a position in a topic that misses no event since a moment in the past. It counts blocks, because settlement
   * never makes them faster than its interval. So no clock needs to be right, or free of steps.
   */
  async positionAt(topic: Topic, momentMs: number): Promise<bigint> {
    const latest = await this.readBlock('latest')
    const back = BigInt(Math.floor(performance.now() - momentMs)) / latest.intervalMs + spareBlocks
    const number = latest.number > back ? latest.number - back : 0n
    let block = await this.readBlock(number).catch(ignoreIfPruned)
    block ??= await this.keptBlockBefore(momentMs, number, latest)
    return topic === 'promises' ? block.nextSequence : block.number + 1n
  }

  /** Returns a closer position among the promises than `positionAt`, but relies on the blocks' times. */
  async sequenceByTimes(momentMs: number): Promise<bigint | undefined> {
    const latest = await this.readBlock('latest')
    const spareMs = Number(spareBlocks * latest.intervalMs)
    return (await this.keptBlockBefore(momentMs - spareMs, 0n, latest).catch(ignoreIfPruned))?.nextSequence
  }

  /**
   * Bisects the blocks between a pruned one and the latest, for the last before a moment. Counting goes too far back if
   * settlement was down and made no blocks. Only the blocks' times can show that, so they must show it twice: against
   * this machine's clock, and against the latest block's time.
   */
  private async keptBlockBefore(momentMs: number, pruned: bigint, latest: BlockSummary): Promise<BlockSummary> {
    const elapsedMs = performance.now() - momentMs
    if (latest.timeMs <= Date.now() - elapsedMs)
      throw new KeelhaulError('unavailable', 'unavailable: settlement has made no block since the stream was opened')
    const beforeMs = Math.min(Date.now(), latest.timeMs) - elapsedMs
    let found: BlockSummary | undefined
    for (let tooNew = latest.number; pruned + 1n < tooNew; ) {
      const middle = (pruned + tooNew) / 2n
      const block = await this.readBlock(middle).catch(ignoreIfPruned)
      if (!block) pruned = middle
      else if (block.timeMs <= beforeMs) [found, pruned] = [block, middle]
      else tooNew = middle
    }
    if (found) return found
    throw new KeelhaulError('pruned', "pruned: the record no longer reaches back to the stream's opening")
  }

  private readBlock(tag: bigint | 'latest'): Promise<BlockSummary> {
    type Block = { number: Hex; timeMs: Hex; firstSequence: Hex; statementCount: Hex; settlementBlockMs?: Hex }
    const accept = (block: Block) => ({
      number: parseQuantity(block.number),
      timeMs: Number(parseQuantity(block.timeMs)),
      nextSequence: parseQuantity(block.firstSequence) + parseQuantity(block.statementCount),
      intervalMs: parseQuantity(block.settlementBlockMs),
    })
    return this.pool.call({ name: 'keelhaul_getSettlementBlock' }, accept, tag)
  }
}

function ignoreIfPruned(error: unknown): undefined {
  if (!isReason(error, 'pruned')) throw error
}

function ignoreIfTransient(error: unknown): undefined {
  if (!isTransient(error)) throw error
}

function parseVerdict({ status, paid, missedLegs, settlementBlock }: Wire<Verdict>): Verdict {
  if (!['unknown', 'pending', 'honored', 'broken'].includes(status)) throw new Error(`a verdict is ${status}`)
  return {
    status,
    paid: BigInt(paid),
    missedLegs: missedLegs.map(Number),
    settlementBlock: settlementBlock && BigInt(settlementBlock),
  }
}
