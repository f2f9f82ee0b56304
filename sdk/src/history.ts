import { type Address, type Hash, numberToHex } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isBusy, isReason, KeelhaulError } from './errors.js'
import type { Gateways } from './gateways.js'
import { sleep } from './pacing.js'
import { parseData, parseQuantity, parseReceipt, parseStatement, type Receipt, type Statement, type Wire } from './receipt.js'

/** The pause before a page of a statement is asked for again at a busy node. */
const busyPauseMs = 250
/** How often a statement is begun. Its oldest blocks may be pruned between two pages. */
const maxAttempts = 3

/** How far a transaction's newest promise has come. */
export type TransactionStatus = {
  /**
   * `included` means that every leg is in its block, and `final` that the promise is honored. One that has broken is
   * `broken` only if every leg has missed. While some leg has landed or may land, it is `paid`.
   */
  stage: 'promised' | 'included' | 'final' | 'paid' | 'broken'
  promise: Statement
  /** The verified receipt, or null if no sequencer that answers has the signature any more. */
  receipt: Receipt | null
  /** What the beneficiary has received, in wei. */
  paid: bigint
  /** For a broken promise, what has become of each leg's transaction. A missed one lands only if it is sent again, which `replace` rules out. */
  legs?: ('landed' | 'missed' | 'open' | 'pruned')[]
}

/** A promise in an `AccountStatement`. Its time is that of the settlement block that recorded it. */
export type PromiseRow = {
  kind: 'promise'
  timeMs: bigint
  settlementBlock: bigint
  promise: Statement
  /** The status at the end of the period. */
  status: 'pending' | 'honored' | 'broken'
  judgedMs?: bigint
}

/** A change of the balance in an `AccountStatement`. Amounts are in wei, and one of `credit` and `debit` is 0. */
export type MovementRow = {
  kind: 'penalty' | 'repayment' | 'reward' | 'payout' | 'returned' | 'withdrawal' | 'recouped'
  timeMs: bigint
  settlementBlock: bigint
  credit: bigint
  debit: bigint
  /** The balance afterwards. */
  balance: bigint
  /** The promise for which a penalty was paid. */
  sequence?: bigint
  /** Where a payout went. */
  chainId?: bigint
  to?: Address
}

/** One address's promises and payments in a period, oldest first. The movements lead from `opening` to `closing`. */
export type AccountStatement = {
  fromMs: bigint
  toMs: bigint
  opening: bigint
  closing: bigint
  /** Set if the oracles no longer have the start of the period, so that `fromMs` is later than was asked for. */
  pruned: boolean
  rows: (PromiseRow | MovementRow)[]
}

export function transactionStatus(pool: EndpointPool, gateways: Gateways, hash: Hash): Promise<TransactionStatus | null> {
  const txHash = parseData(hash)
  const accept = async (found: (Pick<TransactionStatus, 'stage' | 'legs'> & { receipt: Wire<Receipt>; paid: string }) | null) => {
    if (found === null) return null
    const promise = parseStatement(found.receipt.promise)
    if (!promise.legs.some((leg) => leg.txHash === txHash)) throw new Error('the promise is for another transaction')
    const receipt = found.receipt.signature ? parseReceipt(found.receipt) : null
    if (receipt) await gateways.verifySigned(receipt)
    const mayLand = found.stage === 'broken' && promise.legs.some((_, i) => found.legs?.[i] !== 'missed')
    return { stage: mayLand ? ('paid' as const) : found.stage, promise, receipt, paid: parseQuantity(found.paid, 256), ...(found.legs && { legs: found.legs }) }
  }
  return pool.call({ name: 'keelhaul_getTransactionStatus' }, accept, txHash)
}

/** A sender's promises that have no verdict. */
export type OpenPromises = {
  /** They are verified, and in the order of their sequence numbers. */
  receipts: Receipt[]
  /** Is 0 unless an override or a recovery may have lost promises from before that time. None of those is in flight. */
  sinceMs: bigint
}

export async function openPromises(pool: EndpointPool, gateways: Gateways, sender: Address): Promise<OpenPromises> {
  const accept = async (page: { receipts: Wire<Receipt>[]; sinceMs: string; next: unknown }) => {
    if (page.next === undefined) throw new Error('it is no page of open promises')
    const receipts = page.receipts.map((receipt) => parseReceipt(receipt))
    for (const receipt of receipts) await gateways.verifySigned(receipt)
    return { receipts, sinceMs: parseQuantity(page.sinceMs), next: page.next }
  }
  const receipts: Receipt[] = []
  for (let cursor: unknown; ; ) {
    const page = await unlessBusy(() => pool.call({ name: 'keelhaul_getOpenPromises' }, accept, { sender, cursor }))
    receipts.push(...page.receipts)
    if (!page.next) return { receipts, sinceMs: page.sinceMs }
    cursor = page.next
  }
}

type Row = PromiseRow | MovementRow
/** Only the first page describes the period. */
type Page = Wire<Omit<AccountStatement, 'opening' | 'rows'>> & { rows: Row[]; next: unknown }

export async function accountStatement(pool: EndpointPool, beneficiary: Address, since?: Date): Promise<AccountStatement> {
  for (let attempt = 1; ; attempt++) {
    try {
      return await readStatement(pool, beneficiary, since)
    } catch (error) {
      if (!isReason(error, 'pruned') || attempt === maxAttempts) throw error
    }
  }
}

async function readStatement(pool: EndpointPool, beneficiary: Address, since?: Date): Promise<AccountStatement> {
  const { rows, next, ...period } = await readPage(pool, { beneficiary, sinceMs: since && numberToHex(since.getTime()) })
  for (let cursor = next; cursor; ) {
    const page = await readPage(pool, { beneficiary, cursor })
    rows.push(...page.rows)
    cursor = page.next
  }
  const closing = parseQuantity(period.closing, 256)
  let opening = closing
  for (const row of rows.toReversed()) {
    if (row.kind === 'promise') continue
    if ((row.balance ??= opening) !== opening)
      throw new KeelhaulError('unavailable', `the statement does not add up in settlement block ${row.settlementBlock}`)
    opening += row.debit - row.credit
  }
  return { fromMs: parseQuantity(period.fromMs), toMs: parseQuantity(period.toMs), pruned: period.pruned, opening, closing, rows }
}

function readPage(pool: EndpointPool, query: object): Promise<Page> {
  return unlessBusy(() => pool.call({ name: 'keelhaul_getStatement' }, (page) => ({ ...page, rows: page.rows.map(parseRow) }), query))
}

/** Reads a page, and asks again for as long as the nodes are busy. */
async function unlessBusy<T>(read: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await read()
    } catch (error) {
      if (!isBusy(error)) throw error
      await sleep(busyPauseMs)
    }
  }
}

const numbers = ['timeMs', 'settlementBlock', 'judgedMs', 'credit', 'debit', 'balance', 'sequence', 'chainId']

function parseRow(row: Wire<Row>): Row {
  const parsed = Object.entries(row).map(([name, value]) => [name, numbers.includes(name) ? parseQuantity(value, 256) : value])
  return { ...Object.fromEntries(parsed), ...('promise' in row && { promise: parseStatement(row.promise) }) }
}
