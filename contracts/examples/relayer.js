import { parseTransaction } from 'viem'

/**
 * Has a signed deposit promised, behind a transaction of the relayer's own, and presents the receipt to Bridge.sol.
 * `depositChain` is a viem public client of the deposit's chain. Only an EVM chain needs it.
 */
export async function relay(keelhaul, bridge, own, deposit, depositChain) {
  await checkCannotRevert(keelhaul, deposit, depositChain)
  // The client checks that the first leg's sender is the beneficiary.
  const receipt = await keelhaul.promise({ txs: [own, deposit] })
  // A repeated request gets its old promise, even if that has broken since.
  const { status } = await keelhaul.getVerdict({ receipt })
  if (status === 'broken') throw new Error('the promise has broken, so the deposit may never arrive')
  const hash = await bridge.write.accept([{ ...receipt, statement: receipt.promise }, 1n, deposit])
  return { receipt, hash }
}

/** Throws if code may run at a deposit's recipient. A deposit that reverts keeps its promise, and pays nothing. */
async function checkCannotRevert(keelhaul, deposit, depositChain) {
  const { chainId, to: address } = parseTransaction(deposit)
  const { chains } = await keelhaul.getNetwork()
  if (chains.some((chain) => Number(chain.chainId) === chainId && chain.engine !== 'evm')) return
  if ((await depositChain?.getChainId()) !== chainId) throw new Error(`a deposit on chain ${chainId} needs a client of that chain`)
  // Only an address that has sent a transaction is sure to get no code later. A new contract has a nonce too, so the
  // nonce is read first.
  const nonce = await depositChain.getTransactionCount({ address, blockTag: 'finalized' })
  if (nonce === 0 || (await depositChain.getCode({ address })))
    throw new Error('the deposit could revert: its recipient must be an account with a key, and have sent a transaction')
}
