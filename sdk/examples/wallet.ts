import { keelhaulActions, requestId } from '@keelhaul/sdk'
import { type Address, createWalletClient, http, parseEther } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'

/** Pays a friend twice, and returns the two verdicts. It runs in Node and in a browser. */
export async function pay(gateway: string, friend: Address) {
  const account = privateKeyToAccount(generatePrivateKey()) // On a local network, every address has funds.
  const client = createWalletClient({ account, transport: http(`${gateway}/chain/ferrow`) }).extend(keelhaulActions())

  // A plain transaction has a promise by the time that its hash comes back.
  const hash = await client.sendTransaction({ to: friend, value: parseEther('1'), chain: null })
  const plain = await client.keelhaul.getReceipt({ requestId: requestId([hash]) })
  const plainVerdict = plain && client.keelhaul.waitForVerdict({ receipt: plain })

  // A bundle has one promise for all its legs.
  const receipt = await client.keelhaul.send({
    calls: [
      { chain: 'ferrow', to: friend, value: parseEther('1') },
      { chain: 'quay', to: friend, data: '0xc0ffee00' },
    ],
  })
  const verdicts = await Promise.all([plainVerdict, client.keelhaul.waitForVerdict({ receipt })])

  return verdicts.map((verdict) => verdict?.status)
}
