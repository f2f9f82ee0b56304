// Compiles the contracts, and runs an EVM for them until the tests of the importing file have ended.
import assert from 'node:assert/strict'
import { spawn } from 'node:child_process'
import { createRequire } from 'node:module'
import { createInterface } from 'node:readline'
import { after } from 'node:test'
import { createWalletClient, getContract, http, publicActions } from 'viem'
import { foundry } from 'viem/chains'
import { compile } from './compile.js'

const require = createRequire(import.meta.url)
const artifacts = compile('../examples/Bridge.sol', './Meter.sol', './Follower.sol')
export const evm = await startAnvil()

async function startAnvil() {
  const anvil = spawn(process.execPath, [require.resolve('@foundry-rs/anvil/bin.mjs'), '--port', '0'], {
    stdio: ['ignore', 'pipe', 'inherit'],
  })
  after(() => anvil.kill())
  for await (const line of createInterface(anvil.stdout)) {
    const address = line.match(/^Listening on (.*)/)?.[1]
    if (!address) continue
    const options = { chain: foundry, transport: http(`http://${address}`), pollingInterval: 50 }
    const [account] = await createWalletClient(options).getAddresses()
    anvil.stdout.resume()
    return createWalletClient({ ...options, account }).extend(publicActions)
  }
  assert.fail('anvil did not start')
}

export async function deploy(name, ...args) {
  const { abi, evm: code } = artifacts[name]
  const hash = await evm.deployContract({ abi, bytecode: `0x${code.bytecode.object}`, args })
  return getContract({ abi, address: (await evm.waitForTransactionReceipt({ hash })).contractAddress, client: evm })
}

export const forSolidity = (receipt) => ({ ...receipt, statement: receipt.promise })
