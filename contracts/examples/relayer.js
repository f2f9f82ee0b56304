/** Has a signed deposit promised, behind a transaction of the relayer's own, and presents the receipt to Bridge.sol. */
export async function relay(keelhaul, bridge, own, deposit) {
  // The client checks that the first leg's sender is the beneficiary.
  const receipt = await keelhaul.promise({ txs: [own, deposit] })
  // A repeated request gets its old promise, even if that has broken since.
  const { status } = await keelhaul.getVerdict({ receipt })
  if (status === 'broken') throw new Error('the promise has broken, so the deposit may never arrive')
  const hash = await bridge.write.accept([{ ...receipt, statement: receipt.promise }, 1n, deposit])
  return { receipt, hash }
}
