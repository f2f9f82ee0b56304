import { type Address, concat, type Hash, type Hex, keccak256, numberToHex, pad, toHex, zeroHash } from 'viem'

/** States in which block, and at which position, one transaction will be included. */
export type Leg = { chainId: bigint; blockNumber: bigint; position: number; txHash: Hash }

/**
 * A promise without its signature. Either every leg is at its position in a block that is final by settlement block
 * `deadline`, or `beneficiary` is paid `penalty`.
 */
export type Statement = {
  sequence: bigint
  requestId: Hash
  beneficiary: Address
  penalty: bigint
  deadline: bigint
  legs: Leg[]
}

/** What a sequencer signs: `count` consecutive promises under one Merkle root. */
export type Batch = { epoch: bigint; firstSequence: bigint; count: number; root: Hash }

/** Proves, without any other data, that a signer made a promise. Store it with `serializeReceipt`. */
export type Receipt = { promise: Statement; batch: Batch; proof: Hash[]; signature: Hex }

/** The EIP-712 domain that ties signatures to one network. */
export type Domain = { chainId: bigint; salt: Hash }

/** The JSON-RPC form of a type, in which every number is a hex quantity. */
export type Wire<T> = T extends bigint | number ? Hex : T extends object ? { [K in keyof T]: Wire<T[K]> } : T

// EIP-712 hashes are put together by hand, because viem hashes every type again at each call.
const hashText = (text: string) => keccak256(toHex(text))
const legType = 'Leg(uint64 chainId,uint64 blockNumber,uint32 position,bytes32 txHash)'
const typeHashes = {
  leg: hashText(legType),
  promise: hashText(
    `Promise(uint64 sequence,bytes32 requestId,address beneficiary,uint256 penalty,uint64 deadline,Leg[] legs)${legType}`,
  ),
  batch: hashText('Batch(uint64 epoch,uint64 firstSequence,uint32 count,bytes32 root)'),
  domain: hashText('EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)'),
}
const nameAndVersion = ['Keelhaul', '1'].map(hashText)

/** Joins values of one word each. It throws if a number does not fit, or a string is not 32 bytes. */
function words(...values: (Hex | bigint | number)[]): Hex {
  return concat(values.map((v) => (typeof v === 'string' ? parseData(v) : numberToHex(v, { size: 32 }))))
}

function hashWords(...values: (Hex | bigint | number)[]): Hash {
  return keccak256(words(...values))
}

/** Returns a `keccak256` that remembers its last input. */
function hashRemembering(): (input: Hex) => Hash {
  let last: { input: Hex; hash: Hash } | undefined
  return (input) => {
    if (last?.input !== input) last = { input, hash: keccak256(input) }
    return last.hash
  }
}

// Receipts mostly come in the order of their batch, and so share its digest, and most of their proof with the one before.
const [hashDomain, hashFields, hashDigest] = [hashRemembering(), hashRemembering(), hashRemembering()]
const hashAtLevel: ((pair: Hex) => Hash)[] = []

/** Returns the root to which a proof leads from a leaf. The hashes must be in lower case, as `parseReceipt` returns them. */
export function rootOf(leaf: Hash, proof: readonly Hash[]): Hash {
  return proof.reduce((a, b, level) => (hashAtLevel[level] ??= hashRemembering())(concat(a < b ? [a, b] : [b, a])), leaf)
}

/**
 * Returns the ID of a request, for `getReceipt`. For a wallet's plain transaction use the zero salt, with which
 * `getReceipt` finds the transaction's newest promise.
 */
export function requestId(txHashes: readonly Hash[], salt?: Hash): Hash {
  return keccak256(concat([...txHashes, salt ?? zeroHash]))
}

/** Returns the `promiseHash`, which identifies a promise to settlement and to the oracles. */
export function hashPromise(promise: Statement): Hash {
  const { sequence, requestId, penalty, deadline } = promise
  const legs = promise.legs.map((leg) => hashWords(typeHashes.leg, leg.chainId, leg.blockNumber, leg.position, leg.txHash))
  const beneficiary = pad(parseData(promise.beneficiary, 20))
  return hashWords(typeHashes.promise, sequence, requestId, beneficiary, penalty, deadline, hashWords(...legs))
}

/** Returns the EIP-712 digest that a sequencer signs. */
export function hashBatch({ chainId, salt }: Domain, batch: Batch): Hash {
  const domain = hashDomain(words(typeHashes.domain, ...nameAndVersion, chainId, salt))
  const { epoch, firstSequence, count, root } = batch
  return hashDigest(concat(['0x1901', domain, hashFields(words(typeHashes.batch, epoch, firstSequence, count, root))]))
}

/** The most transactions that one promise covers. */
export const maxLegs = 16
/** The most hashes that settlement accepts in a proof. */
const maxProofLength = 32

/** Reads a hex number that must fit into that many bits. This and the readers below accept what settlement accepts. */
export function parseQuantity(text: unknown, bits = 64): bigint {
  const isHex = typeof text === 'string' && /^0[xX](0|[1-9a-fA-F][0-9a-fA-F]*)$/.test(text)
  if (!isHex || text.length > 2 + bits / 4) throw new TypeError(`${text} is not a hex number of ${bits} bits`)
  return BigInt(text)
}

/** Reads exactly that many bytes, and returns them in lower case. viem would hash any other string as text. */
export function parseData(text: unknown, bytes = 32): Hex {
  const isHex = typeof text === 'string' && /^0x[0-9a-fA-F]*$/.test(text)
  if (!isHex || text.length !== 2 + 2 * bytes) throw new TypeError(`${text} is not ${bytes} bytes in 0x-hex`)
  return text.toLowerCase() as Hex
}

function parseList<T>(list: T[], limit: number): T[] {
  if (!Array.isArray(list) || list.length > limit) throw new TypeError(`a list is missing, or has over ${limit} items`)
  return list
}

/** Reads a promise in the form that it has inside a receipt. */
export function parseStatement(p: Wire<Statement>): Statement {
  return {
    sequence: parseQuantity(p.sequence),
    requestId: parseData(p.requestId),
    beneficiary: parseData(p.beneficiary, 20),
    penalty: parseQuantity(p.penalty, 256),
    deadline: parseQuantity(p.deadline),
    legs: parseList(p.legs, maxLegs).map(({ chainId, blockNumber, position, txHash }) => ({
      chainId: parseQuantity(chainId),
      blockNumber: parseQuantity(blockNumber),
      position: Number(parseQuantity(position, 32)),
      txHash: parseData(txHash),
    })),
  }
}

/** Reads a receipt as a gateway sends it, and throws if it is malformed. This does not verify the receipt. */
export function parseReceipt({ promise, batch, proof, signature }: Wire<Receipt>): Receipt {
  return {
    promise: parseStatement(promise),
    batch: {
      epoch: parseQuantity(batch.epoch),
      firstSequence: parseQuantity(batch.firstSequence),
      count: Number(parseQuantity(batch.count, 32)),
      root: parseData(batch.root),
    },
    proof: parseList(proof, maxProofLength).map((sibling) => parseData(sibling)),
    signature: parseData(signature, 65),
  }
}

/** Returns a receipt as a gateway sends it, and as the `keelhaul` command reads it. */
export function serializeReceipt({ promise, batch, proof, signature }: Receipt): Wire<Receipt> {
  return JSON.parse(toJson({ promise, batch, proof, signature }))
}

/** Is `parseReceipt` of `serializeReceipt`, without the text between them. */
export function copyReceipt({ promise, batch, proof, signature }: Receipt): Receipt {
  const legs = promise.legs.map(withQuantities)
  return parseReceipt({ promise: { ...withQuantities(promise), legs }, batch: withQuantities(batch), proof, signature })
}

/** Returns an object with hex quantities for its own numbers. */
function withQuantities<T extends object>(fields: T): Wire<T> {
  const wire: Record<string, unknown> = {}
  for (const [name, value] of Object.entries(fields)) wire[name] = typeof value === 'bigint' || typeof value === 'number' ? toHex(value) : value
  return wire as Wire<T>
}

/** Encodes a value as JSON, with hex quantities for its numbers. */
export function toJson(value: unknown): string {
  // The replacer's own argument has been through `toJSON`, which many programs define for BigInt.
  return JSON.stringify(value, function (this: Record<string, unknown>, key, converted) {
    const original = this[key]
    return typeof original === 'bigint' || typeof original === 'number' ? toHex(original) : converted
  })
}
