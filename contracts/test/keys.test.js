// This test needs a network, which `go test ./e2e/wallet` starts for it. Anvil is also the operator's remote signer.
import { keelhaulActions } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { execFile } from 'node:child_process'
import { test } from 'node:test'
import { promisify } from 'node:util'
import { createWalletClient, getAddress, http } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { deploy, evm } from './evm.js'

const { KEELHAUL: program, CONFIG: config, GATEWAY: gateway, NEXT_OPERATOR: next } = process.env
const run = (...args) => promisify(execFile)(program, [...args, '--config', config])
const revertsWith = (name) => (error) => error.cause.data.errorName === name

test('a contract follows the changes of keys that a remote signer has signed', async () => {
  const client = createWalletClient({ transport: http(gateway) }).extend(keelhaulActions())
  const { domain } = await client.keelhaul.getNetwork()
  const read = (known) => client.request({ method: 'keelhaul_getKeyChanges', params: [known] })
  const { operator, count } = await read('0x0')
  const follower = await deploy('Follower', domain.chainId, domain.salt, operator, BigInt(count))
  const signer = privateKeyToAccount(generatePrivateKey()).address

  await assert.rejects(run('admin', 'set-operator', signer, '--signer', evm.transport.url), /remote signer .* has not signed/)
  await run('admin', 'set-operator', evm.account.address, '--signer', evm.transport.url)
  await run('collateral', 'add-signer', signer)
  await run('collateral', 'retire-signer', signer, '--stolen')
  await run('admin', 'set-operator', next)

  const { changes } = await read(count)
  const [set, added, retired, last] = changes.map((c) => ({ ...c, nonce: BigInt(c.nonce), amount: BigInt(c.amount) }))
  const follow = async (change) => evm.waitForTransactionReceipt({ hash: await follower.write.follow([change]) })
  await assert.rejects(follower.simulate.follow([added]), revertsWith('NotTheNextKeyChange'))
  await follow(set)
  await assert.rejects(follower.simulate.follow([last]), revertsWith('NotTheNextKeyChange'))
  await assert.rejects(follower.simulate.follow([{ ...added, account: next }]), revertsWith('NotTheNextKeyChange'))
  await follow(added)
  assert.equal(await follower.read.isSigner([signer]), true)
  await follow(retired)
  await assert.rejects(follower.simulate.follow([added]), revertsWith('NotTheNextKeyChange'))
  await follow(last)
  assert.equal(await follower.read.isSigner([signer]), false)
  assert.deepEqual(await follower.read.keys(), [next, BigInt(count) + 4n])

  // The gateway learns of the change from the sequencers, a moment after the record.
  const fetchNetwork = () => createWalletClient({ transport: http(gateway) }).extend(keelhaulActions()).keelhaul.getNetwork()
  let network = await fetchNetwork()
  while (getAddress(network.operator) !== next) network = await fetchNetwork()
  assert.ok(!network.signers.some((listed) => getAddress(listed) === signer))
})
