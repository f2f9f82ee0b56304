// A swap with a leg on each of two chains, beside a rival who trades against it. It deploys Uniswap v2 on both, and counts how often only
// one leg fills, without and with mustSucceed.
//
//     keelhaul up --dir run/evm --evm quay,tallis
//     npm run build --workspace sdk && node sdk/dist/examples/swap.js [GATEWAY] [ROUNDS]
import { createRequire } from 'node:module'
import { setTimeout as sleep } from 'node:timers/promises'
import { type Call, KeelhaulError, keelhaulActions, type Options } from '@keelhaul/sdk'
import {
  type Abi,
  type Address,
  createWalletClient,
  encodeDeployData,
  encodeFunctionData,
  getContractAddress,
  type Hex,
  http,
  maxUint256,
  pad,
  parseEther,
  publicActions,
  toHex,
  zeroAddress,
} from 'viem'
import { mnemonicToAccount } from 'viem/accounts'

const [gateway = 'http://localhost:8545', rounds = '100'] = process.argv.slice(2)
const artifact = (path: string): { abi: Abi; bytecode: string } => createRequire(`${process.cwd()}/`)(`@uniswap/${path}.json`)
const Factory = artifact('v2-core/build/UniswapV2Factory')
const Router = artifact('v2-periphery/build/UniswapV2Router02')
const Token = artifact('v2-periphery/build/ERC20')

const mnemonic = 'test test test test test test test test test test test junk'
const connect = (chain: string, addressIndex: number) =>
  createWalletClient({ account: mnemonicToAccount(mnemonic, { addressIndex }), transport: http(`${gateway}/chain/${chain}`) })
    .extend(publicActions)
    .extend(keelhaulActions())
const trader = connect('quay', 7)
const rival = connect('quay', 8)

/** A pool of two tokens. The rival may trade through a router of its own, as bots do. */
type Market = { chain: string; client: typeof trader; base: Address; quote: Address; router: Address; ownRouter: Address }

async function deployMarket(chain: string): Promise<Market> {
  const deployer = '0x4e59b44847b379578588920cA78FbF26c0B4956C'
  const client = connect(chain, 7)
  const me = client.account.address
  const create = async ({ abi, bytecode }: typeof Token, ...args: unknown[]) => {
    const nonce = await client.getTransactionCount({ address: me, blockTag: 'pending' })
    await client.deployContract({ abi, bytecode: `0x${bytecode}`, args, nonce, chain: null })
    return getContractAddress({ from: me, nonce: BigInt(nonce) })
  }
  const supply = parseEther('1000000000')
  const [base, quote, factory] = [await create(Token, supply), await create(Token, supply), await create(Factory, me)]
  const routerCode = encodeDeployData({ abi: Router.abi, bytecode: `0x${Router.bytecode}`, args: [factory, zeroAddress] })
  const salts = [pad(toHex(1)), pad(toHex(2))]
  const [router, ownRouter] = salts.map((salt) => getContractAddress({ opcode: 'CREATE2', from: deployer, salt, bytecode: routerCode })) as [Address, Address]
  const call = (to: Address, { abi }: typeof Token, functionName: string, ...args: unknown[]): Call => ({
    chain,
    to,
    data: encodeFunctionData({ abi, functionName, args }),
  })
  const approvals = [base, quote].flatMap((token) => [router, ownRouter].map((spender) => call(token, Token, 'approve', spender, maxUint256)))
  const depth = parseEther('1000000')
  // The client estimates the gas of each call after those before it.
  const calls = [
    ...salts.map((salt): Call => ({ chain, to: deployer, data: `${salt}${routerCode.slice(2)}` })),
    ...approvals,
    ...[base, quote].map((token) => call(token, Token, 'transfer', rival.account.address, supply / 2n)),
    call(router, Router, 'addLiquidity', base, quote, depth, depth, 0n, 0n, me, maxUint256),
  ]
  await trader.keelhaul.send({ calls, mustSucceed: true, bind: false })
  await rival.keelhaul.send({ calls: approvals, mustSucceed: true })
  return { chain, client, base, quote, router, ownRouter }
}

function swap(chain: string, router: Address, path: Address[], amount: bigint, least: bigint, to: Address): Call {
  const data: Hex = encodeFunctionData({ abi: Router.abi, functionName: 'swapExactTokensForTokens', args: [amount, least, path, to, maxUint256] })
  return { chain, to: router, data, gas: 140_000n }
}

/** Returns a swap that fails if it gets 0.1% less than the pool would give after all promised legs. */
async function quotedSwap({ chain, client, router }: Market, path: Address[]): Promise<Call> {
  const amount = parseEther('100')
  const query = { address: router, abi: Router.abi, functionName: 'getAmountsOut', args: [amount, path], blockTag: 'pending' } as const
  const [, out] = (await client.readContract(query)) as [bigint, bigint]
  return swap(chain, router, path, amount, (out * 999n) / 1000n, trader.account.address)
}

/** Buys on one chain and sells on the other. Within 20 ms of that, before or after, the rival moves one of the pools by 2%. */
async function race(markets: [Market, Market], mustSucceed: Options['mustSucceed'], rivalsRouter: 'router' | 'ownRouter') {
  const paths = [[markets[0].quote, markets[0].base], [markets[1].base, markets[1].quote]] as const
  const calls = await Promise.all(markets.map((market, i) => quotedSwap(market, [...(paths[i] ?? [])])))
  const side = Math.random() < 0.5 ? 0 : 1
  const move = (path: Address[]) =>
    rival.keelhaul.send({ calls: [swap(markets[side].chain, markets[side][rivalsRouter], path, parseEther('10000'), 0n, rival.account.address)] })
  const moved = sleep(Math.random() * 40).then(() => move([...paths[side]]))
  await sleep(20)
  try {
    const { promise, results = [] } = await trader.keelhaul.send({ calls, mustSucceed, result: true })
    const statuses = promise.legs.map(async ({ txHash: hash }, i) => results[i] ?? markets[i]?.client.waitForTransactionReceipt({ hash }))
    return (['neither', 'one side', 'both'] as const)[(await Promise.all(statuses)).filter((leg) => leg?.status === 'success').length] as string
  } catch (error) {
    if (error instanceof KeelhaulError && (error.reason === 'would_revert' || error.reason === 'contended')) return error.reason
    throw error
  } finally {
    await moved
    await move(paths[side].toReversed())
  }
}

const markets = await Promise.all([deployMarket('quay'), deployMarket('tallis')])
for (const mustSucceed of [false, true, 'exact'] as const) {
  for (const rivalsRouter of ['router', 'ownRouter'] as const) {
    const counts: Record<string, number> = { both: 0, 'one side': 0 }
    for (let round = 0; round < Number(rounds); round++) {
      const outcome = await race(markets, mustSucceed, rivalsRouter)
      counts[outcome] = (counts[outcome] ?? 0) + 1
    }
    console.log(JSON.stringify({ mustSucceed, rivalsRouter, ...counts }))
  }
}
