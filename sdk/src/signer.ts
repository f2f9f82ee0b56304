import { invert, mod } from '@noble/curves/abstract/modular'
import { secp256k1 } from '@noble/curves/secp256k1'
import { type Address, type Hash, type Hex, recoverPublicKey } from 'viem'
import { publicKeyToAddress } from 'viem/accounts'

const { ProjectivePoint: Point, CURVE, Signature } = secp256k1

/** How many batches in a row a key must sign to get a table of its multiples, which costs about as many recoveries. */
const batchesForTable = 16

/** The key that was recovered last. Nearly all batches have the same one. */
let familiar: { key: InstanceType<typeof Point>; address: Address; batches: number } | undefined
/** The signature that was looked at last. All the receipts of a batch have the same one. */
let last: { hash: Hash; signature: Hex; signer: Promise<Address | undefined> } | undefined

/** Returns the address that made a signature, or nothing if none did. */
export function signerOf(hash: Hash, signature: Hex): Promise<Address | undefined> {
  if (last?.hash !== hash || last.signature !== signature)
    last = { hash, signature, signer: findSigner(hash, signature).catch(() => undefined) }
  return last.signer
}

async function findSigner(hash: Hash, signature: Hex): Promise<Address> {
  if (familiar && familiar.batches >= batchesForTable && isMadeBy(familiar.key, hash, signature)) return familiar.address
  const key = await recoverPublicKey({ hash, signature })
  const address = publicKeyToAddress(key)
  if (familiar?.address !== address) familiar = { key: Point.fromHex(key.slice(2)), address, batches: 0 }
  if (++familiar.batches === batchesForTable) secp256k1.utils.precompute(8, familiar.key)
  return address
}

/**
 * Reports whether recovery would give that key, which with a table is several times cheaper to find out. Plain ECDSA
 * verification would not do: it ignores v, and settlement refuses the claim of a receipt whose v is wrong.
 */
function isMadeBy(key: InstanceType<typeof Point>, hash: Hash, signature: Hex): boolean {
  const { r, s } = Signature.fromCompact(signature.slice(2, 130))
  const inverse = invert(s, CURVE.n)
  const ofGenerator = Point.BASE.multiplyUnsafe(mod(BigInt(hash) * inverse, CURVE.n))
  const { x, y } = ofGenerator.add(key.multiplyUnsafe(mod(r * inverse, CURVE.n))).toAffine()
  return x === r && signature.slice(130) === (y % 2n === 0n ? '1b' : '1c')
}
