import { type Address, type Hash, numberToHex } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isBusy } from './errors.js'
import type { Gateways } from './gateways.js'
import { sleep } from './pacing.js'
import { parseData, parseQuantity, parseReceipt, parseStatement, type Receipt, type Statement, type Wire } from './receipt.js'

/** The pause before a page of a statement is asked for again at a busy node. */
const busyPauseMs = 250

/** How far a transaction's newest promise has come. */
export type TransactionStatus = {
  /** `included` means that every leg is in its block, and `final` that the promise is honored. */
  stage: 'promised' | 'included' | 'final' | 'broken'
  promise: Statement
  /** The verified receipt, for as long as the sequencers keep it, which is at least a minute. */
  receipt: Receipt | null
  /** What the beneficiary has received, in wei. */
  paid: bigint
}

/** A promise in an `AccountStatement`. Its time is that of the settlement block that recorded it. */
export type PromiseRow = {
  kind: 'promise'
  timeMs: bigint
  settlementBlock: bigint
  promise: Statement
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
  /** The balance afterwards. Blocks from before release 3 do not have it. */
  balance?: bigint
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
  const accept = async (found: { stage: TransactionStatus['stage']; receipt: Wire<Receipt>; paid: string } | null) => {
    if (found === null) return null
    const promise = parseStatement(found.receipt.promise)
    if (!promise.legs.some((leg) => leg.txHash === txHash)) throw new Error('the promise is for another transaction')
    const receipt = found.receipt.signature ? parseReceipt(found.receipt) : null
    if (receipt) await gateways.verifySigned(receipt)
    return { stage: found.stage, promise, receipt, paid: parseQuantity(found.paid, 256) }
  }
  return pool.call({ name: 'keelhaul_getTransactionStatus' }, accept, txHash)
}

type Row = PromiseRow | MovementRow
type Page = Omit<AccountStatement, 'opening'> & { next?: unknown }

export async function accountStatement(pool: EndpointPool, beneficiary: Address, since?: Date): Promise<AccountStatement> {
  const query = { beneficiary, sinceMs: since && numberToHex(since.getTime()) }
  const { next, ...first } = await readPage(pool, query)
  for (let cursor = next; cursor; ) {
    const page = await readPage(pool, { beneficiary, cursor })
    first.rows.push(...page.rows)
    cursor = page.next
  }
  let opening = first.closing
  for (const row of first.rows.toReversed()) {
    if (row.kind === 'promise') continue
    if ((row.balance ?? opening) !== opening) throw new Error(`the statement does not add up in block ${row.settlementBlock}`)
    opening += row.debit - row.credit
  }
  return { ...first, opening }
}

async function readPage(pool: EndpointPool, query: object): Promise<Page> {
  const accept = (page: Wire<Page>): Page => ({
    fromMs: parseQuantity(page.fromMs),
    toMs: parseQuantity(page.toMs),
    closing: parseQuantity(page.closing, 256),
    pruned: page.pruned,
    rows: page.rows.map(parseRow),
    next: page.next,
  })
  for (;;) {
    try {
      return await pool.call({ name: 'keelhaul_getStatement' }, accept, query)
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
