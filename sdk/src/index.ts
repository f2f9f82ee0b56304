export { type KeelhaulActions, type KeelhaulConfig, keelhaulActions } from './actions.js'
export { InvalidReceiptError, KeelhaulError, type Reason } from './errors.js'
export { defaultMaxGasPrice } from './fees.js'
export { type Network, parseNetwork, type Rollup, type Slot } from './network.js'
export type { Call } from './pipeline.js'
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
export type { Filter, Judged, Recorded, Verdict } from './record.js'
export { checkReceipt, type Options, type Request, verifyReceipt } from './verify.js'
