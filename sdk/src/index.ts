export { type KeelhaulActions, type KeelhaulConfig, keelhaulActions } from './actions.js'
export { bindBundle, bindingAddress, bindingGas, bundleOf, type UnsignedLeg } from './bundle.js'
export { InvalidReceiptError, KeelhaulError, type Reason } from './errors.js'
export type { Filter, Judged, Recorded, Verdict } from './events.js'
export type { Fate } from './fates.js'
export { defaultMaxGasPrice } from './fees.js'
export type { AccountStatement, MovementRow, OpenPromises, PromiseRow, TransactionStatus } from './history.js'
export { type Network, parseNetwork, type Rollup, type Slot } from './network.js'
export type { BlockRange, Options, Request } from './options.js'
export type { Payout, PayoutOptions, Payouts } from './payout.js'
export type { Quote } from './quote.js'
export type { Call, SendOptions } from './sign.js'
export type { Split } from './split.js'
export {
  type Batch,
  type Domain,
  hashBatch,
  hashPromise,
  type Leg,
  parseReceipt,
  type Receipt,
  requestId,
  type Statement,
  serializeReceipt,
  type Wire,
} from './receipt.js'
export { NotReplacedError, type Replacement, type Winner } from './replace.js'
export type { PlacedResult, ResultsFilter, ResultsUpdate } from './result-stream.js'
export type { LegResult, NewReceipt } from './results.js'
export type { SequencedFilter } from './sequenced.js'
export { AlreadySentError, keelhaulTransport } from './transport.js'
export { checkReceipt, type Validity, verifyReceipt, verifyReceiptAsOf } from './verify.js'
export { type Withdrawal, withdrawalCall, type Withdrawals, type WithdrawOptions } from './withdraw.js'
