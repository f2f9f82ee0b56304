// These tests need a network, which `go test ./e2e/wallet` starts for them.
import { bindBundle, bundleOf, keelhaulActions, type Request, requestId, type Slot } from '@keelhaul/sdk'
import { build } from 'esbuild'
import assert from 'node:assert/strict'
import { spawn } from 'node:child_process'
import { once } from 'node:events'
import { mkdtempSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { json } from 'node:stream/consumers'
import { describe, test, type TestContext } from 'node:test'
import { fileURLToPath } from 'node:url'
import { createPublicClient, createWalletClient, type Hex, http, parseEther, parseGwei } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { pay } from '../examples/wallet.js'
import { serve, sign } from './support.js'

const { GATEWAY: gateway = '', MEMBER: member = '', SIGNER_KEY, CHROMIUM } = process.env
const friend = '0x00000000000000000000000000000000000ca201'

function newClient(config = {}) {
  const account = privateKeyToAccount(generatePrivateKey())
  return createWalletClient({ account, transport: http(`${gateway}/chain/ferrow`) }).extend(keelhaulActions(config))
}

/** Keeps a page open until the test ends. Should the test die first, the debugging pipe closes, and Chromium with it. */
function browse(t: TestContext, chromium: string, page: string) {
  const profile = mkdtempSync(join(tmpdir(), 'keelhaul-browser'))
  const flags = [
    '--headless',
    '--disable-gpu',
    '--disable-quic',
    '--no-first-run',
    '--disable-background-networking',
    '--disable-component-update',
    '--disable-sync',
  ]
  if (process.getuid?.() === 0) flags.push('--no-sandbox')
  const browser = spawn(chromium, [...flags, '--remote-debugging-pipe', `--user-data-dir=${profile}`, page], {
    detached: true,
    env: { ...process.env, TMPDIR: profile },
    stdio: ['ignore', 'ignore', 'pipe', 'pipe', 'pipe'],
  })
  // The browser's child processes also write to the profile, so the whole process group must end. They share the
  // browser's stderr, which closes when the last of them exits.
  browser.stderr?.resume()
  const closed = once(browser, 'close')
  t.after(async () => {
    if (browser.pid) process.kill(-browser.pid, 'SIGKILL')
    await closed
    rmSync(profile, { recursive: true })
  })
}

describe('against a network', { concurrency: 2 }, () => {
  test('the example runs in Node', async () => {
    assert.deepEqual(await pay(gateway, friend), ['honored', 'honored'])
  })

  test('the example runs in a browser', async (t) => {
    const contents = `import { pay } from './wallet.js'
      pay('${gateway}', '${friend}').catch(String).then((result) => fetch('/', { method: 'POST', body: JSON.stringify(result) }))`
    const resolveDir = fileURLToPath(new URL('../examples', import.meta.url))
    const { outputFiles } = await build({
      stdin: { contents, resolveDir },
      bundle: true,
      platform: 'browser',
      write: false,
    })
    if (!CHROMIUM) return t.skip('it was bundled, but there is no Chromium to run it')

    const result = new EventTarget()
    const page = await serve(t, async (request, response) => {
      if (request.method === 'POST') result.dispatchEvent(new MessageEvent('posted', { data: await json(request) }))
      response.end(
        request.url === '/main.js'
          ? outputFiles[0]?.text
          : '<!doctype html><meta charset=utf-8><script src=main.js></script>',
      )
    })
    browse(t, CHROMIUM, page)
    const [posted] = await once(result, 'posted', { signal: AbortSignal.timeout(120_000) })
    assert.deepEqual(posted.data, ['honored', 'honored'])
  })

  test('a promise is streamed past a broken gateway, is found by a leg, and is in its statement', async (t) => {
    const broken = await serve(t, async (request) => void request.socket.destroy())
    const { keelhaul, account } = newClient({ gateways: [broken, gateway] })
    const send = () => keelhaul.send({ calls: ['brindle', 'tallis'].map((chain) => ({ chain, to: friend })) })
    const first = await send()
    const { chainId, txHash } = first.promise.legs[1] ?? assert.fail()
    const stream = keelhaul.sequenced({ chainId, from: first.promise.sequence })
    assert.deepEqual((await stream.next()).value.promise, first.promise)
    const receipt = await send()
    for await (const { promise } of stream) {
      assert.ok(promise.legs.some((leg) => leg.chainId === chainId) && promise.sequence <= receipt.promise.sequence)
      if (promise.sequence === receipt.promise.sequence) break
    }
    await assert.rejects(keelhaul.sequenced({ chainId: 1 }).next(), { reason: 'unknown_chain' })
    await assert.rejects(keelhaul.sequenced({ from: 2n ** 60n, signal: AbortSignal.timeout(100) }).next(), { name: 'TimeoutError' })

    await Promise.all([keelhaul.waitForVerdict({ receipt: first }), keelhaul.waitForVerdict({ receipt })])
    const status = await keelhaul.getTransactionStatus({ hash: txHash })
    assert.deepEqual([status?.stage, status?.promise, status?.paid], ['final', first.promise, 0n])
    assert.equal(await keelhaul.getTransactionStatus({ hash: first.promise.requestId }), null)
    const { rows, opening, closing, pruned } = await keelhaul.getStatement({ beneficiary: account.address })
    assert.deepEqual([opening, closing, pruned], [0n, 0n, false])
    const listed = rows.map((row) => row.kind === 'promise' && [row.promise, row.status])
    assert.deepEqual(listed, [first, receipt].map(({ promise }) => [promise, 'honored']))
  })

  test('a pipeline keeps its order, gets past a refusal, and shows in both subscriptions', async () => {
    const { keelhaul, account } = newClient({ gateways: ['http://127.0.0.1:0', gateway] })
    const send = (value: bigint) =>
      keelhaul.send({ calls: ['brindle', 'tallis'].map((chain) => ({ chain, to: friend, value })), waitFor: value % 2n ? 'delivered' : 'committed' })
    const receipts = await Promise.all(Array.from({ length: 20 }, (_, i) => send(BigInt(i))))
    await Promise.all([
      assert.rejects(send(parseEther('1000')), { reason: 'insufficient_funds' }),
      assert.rejects(send(1n), { reason: 'nonce_too_high', expectedNonce: 20 }),
      assert.rejects(keelhaul.send({ calls: [{ chain: 'atlantis', to: friend }] }), { reason: 'unknown_chain' }),
    ])
    receipts.push(await send(1n))

    const filter = { from: 1n, beneficiary: account.address }
    const [promises, verdicts] = [keelhaul.watchPromises(filter), keelhaul.watchVerdicts(filter)]
    for (const { promise } of receipts) {
      const { promiseHash, settlementBlock, ...recorded } = (await promises.next()).value
      assert.deepEqual(recorded, promise)
      const judged = (await verdicts.next()).value
      assert.deepEqual([judged.promiseHash, judged.status], [promiseHash, 'honored'])
    }
  })

  test('a transfer pays what a recipient in demand costs, up to its ceiling', async () => {
    const [baseFee, ceiling] = [parseGwei('0.1'), parseGwei('5')]
    /** Takes half of a new recipient's share, and sends one more transfer to it in the same batch. */
    async function sendToBusyRecipient(maxGasPrice: bigint) {
      const { keelhaul, account } = newClient()
      const call = { chain: 'otterby', to: account.address }
      const first = keelhaul.send({ calls: Array(12).fill({ ...call, maxGasPrice: ceiling }), bind: false })
      const [, last] = await Promise.all([first, keelhaul.send({ calls: [{ ...call, maxGasPrice }] })])
      return last
    }
    const { promise } = await sendToBusyRecipient(ceiling)
    assert.ok(promise.penalty > 10n * 21_000n * baseFee)
    const { chainId, minGasPrice, reason } = await sendToBusyRecipient(baseFee).catch((error) => error)
    const otterby = (await newClient().keelhaul.getSlots())[5]
    assert.deepEqual([reason, chainId], ['underpriced', otterby?.chainId])
    assert.ok(minGasPrice > baseFee && otterby && otterby.suggestedGasPrice > baseFee)
  })

  test('a bundle that waits is canceled or replaced, and one that is promised is not', async () => {
    const { keelhaul } = newClient()
    const calls = ['ferrow', 'quay'].map((chain) => ({ chain, to: friend, value: 1n }) as const)
    /** Sends the bundle, and returns as soon as it is signed. */
    const start = async (slotsAhead: bigint) => {
      const [{ chainId, openBlock }] = (await keelhaul.getSlots()) as [Slot]
      return new Promise<{ txs: readonly Hex[]; ended: Promise<string> }>((resolve) => {
        const onSigned = ({ txs }: Request) => resolve({ txs, ended })
        const sent = keelhaul.send({ calls, blocks: [{ chainId, min: openBlock + slotsAhead }], onSigned })
        const ended = sent.then(() => 'promised', (error) => error.reason)
      })
    }
    for (const verb of ['cancel', 'replace'] as const) {
      const { txs, ended } = await start(4n)
      const { winner, originals, fates } = await keelhaul[verb]({ txs })
      assert.deepEqual([winner, originals, fates, await ended], ['replacement', ['replaced', 'replaced'], ['landed', 'landed'], 'nonce_too_low'])
    }
    const { txs, ended } = await start(0n)
    assert.equal(await ended, 'promised')
    await assert.rejects(keelhaul.cancel({ txs }), { reason: 'already_included' })
    assert.deepEqual(await keelhaul.getFates({ txs }), ['landed', 'landed'])
  })

  test('a bundle gets its quoted terms, and a bound leg gets nothing alone', async () => {
    const [{ keelhaul, account: maker }, { account: taker }] = [newClient(), newClient()]
    const terms = { penalty: parseEther('0.01') + 1n, beneficiary: taker.address }
    const calls = ['ferrow', 'quay'].map((chain) => ({ chain, to: maker.address }))
    const quote = await keelhaul.quote({ calls, ...terms })
    const legs = quote.legs.map(({ chainId, gasPrice }, i) => ({
      from: (i ? taker : maker).address,
      tx: { chainId: Number(chainId), to: maker.address, gas: 21_000n, maxFeePerGas: gasPrice, maxPriorityFeePerGas: gasPrice },
    }))
    const options = { ...terms, blocks: quote.legs.map(({ chainId, blockNumber }) => ({ chainId, min: blockNumber })) }
    const bound = bindBundle(legs, options)
    const txs = await Promise.all(bound.txs.map((tx, i) => (i ? taker : maker).signTransaction(tx)))
    assert.equal(await bundleOf({ txs, ...options }), bound.bundle)
    await assert.rejects(keelhaul.promise({ txs: txs.slice(1) }), { reason: 'bundle_required' })
    await assert.rejects(keelhaul.promise({ txs, ...terms }), { reason: 'bundle_required' })
    const receipts = [await keelhaul.promise({ txs, ...options })]
    receipts.push(await keelhaul.send({ calls, ...terms, expiresInMs: 60_000, maxBlocksAhead: 8 }))
    for (const { promise } of receipts)
      assert.deepEqual([promise.penalty, promise.beneficiary.toLowerCase()], [quote.penalty, taker.address.toLowerCase()])
    const refused = await keelhaul.send({ calls, expiresAtMs: 1 }).catch((error) => error)
    await assert.rejects(keelhaul.promise({ txs: refused.txs }), { reason: 'bundle_required' })
  })

  test('a hidden promise is claimed and paid, with no gateway', async () => {
    const { domain, chains, settlement } = await newClient().keelhaul.getNetwork()
    const { keelhaul, account } = newClient({ gateways: ['http://127.0.0.1:0'], settlement: [member] })
    const receipt = await sign(privateKeyToAccount(SIGNER_KEY as Hex), domain, {
      sequence: 1n << 40n,
      requestId: requestId([]),
      beneficiary: account.address,
      penalty: 77n,
      deadline: (settlement?.number ?? 0n) + 30n,
      legs: [{ chainId: chains[0]?.chainId ?? 0n, blockNumber: 1n, position: 0, txHash: requestId([]) }],
    })
    assert.equal((await keelhaul.getVerdict({ receipt })).status, 'unknown')
    const { status, paid, missedLegs } = await keelhaul.waitForVerdict({ receipt })
    assert.deepEqual({ status, paid, missedLegs }, { status: 'broken', paid: 77n, missedLegs: [0] })
    assert.equal(await keelhaul.getBalance({ address: account.address }), 77n)

    const { keelhaul: payer } = newClient()
    const to = privateKeyToAccount(generatePrivateKey()).address
    const reader = createPublicClient({ transport: http(`${gateway}/chain/ferrow`) })
    const before = await reader.getBalance({ address: to })
    const payout = await payer.payout({ account, chain: 'ferrow', to, amount: 70n })
    assert.equal((await payer.payout({ account, chain: 'ferrow', to, nonce: payout.nonce })).hash, payout.hash)
    await assert.rejects(payer.payout({ account, chain: 'quay', nonce: payout.nonce }), { reason: 'nonce_too_low' })
    await assert.rejects(payer.payout({ account, chain: 'ferrow', amount: 8n }), { reason: 'insufficient_funds' })
    assert.equal((await payer.waitForPayout({ payout })).status, 'credited')
    assert.equal(await reader.getBalance({ address: to, blockTag: 'pending' }), before + 70n)
    const { balance, paidOut } = await keelhaul.getPayouts({ address: account.address })
    assert.deepEqual([balance, paidOut], [7n, 70n])
  })

  test('a receipt is among the open promises until it has a verdict', async () => {
    const { keelhaul, account } = newClient()
    const receipt = await keelhaul.send({ calls: [{ chain: 'ferrow', to: friend, value: 1n }] })
    const { receipts } = await newClient().keelhaul.getOpenPromises({ sender: account.address })
    if (receipts.length > 0) assert.deepEqual(receipts.map(({ promise }) => promise), [receipt.promise])
    else assert.equal((await keelhaul.getVerdict({ receipt })).status, 'honored')
  })

  test('a withdrawal reaches the ledger once, however often it is repeated', async () => {
    const { keelhaul, account } = newClient()
    const withdrawal = await keelhaul.withdraw({ chain: 'ferrow', amount: 55n })
    const repeat = { chain: 'ferrow', amount: 55n, nonce: withdrawal.nonce }
    assert.equal((await keelhaul.withdraw(repeat)).txHash, withdrawal.txHash)
    assert.equal((await keelhaul.waitForWithdrawal({ withdrawal })).credited, 55n)
    assert.equal((await keelhaul.withdraw(repeat)).status, 'credited')
    await assert.rejects(keelhaul.withdraw({ ...repeat, amount: 56n }), { reason: 'nonce_too_low' })
    await assert.rejects(keelhaul.withdraw({ chain: 'ferrow', amount: 0n }), { reason: 'malformed' })
    await assert.rejects(keelhaul.withdraw({ chain: 'nowhere', amount: 1n }), { reason: 'unknown_chain' })
    assert.equal((await keelhaul.getWithdrawals({ chain: 'ferrow', address: account.address })).withdrawals.length, 1)
    assert.equal(await keelhaul.getBalance({ address: account.address }), 55n)
  })

  test("viem's own sendTransactionSync returns the included transaction", async () => {
    const client = newClient()
    const included = await client.sendTransactionSync({ to: friend, value: 1n, chain: null })
    const receipt = await client.keelhaul.getReceipt({ requestId: requestId([included.transactionHash]) })
    const [leg] = receipt?.promise.legs ?? []
    assert.deepEqual([leg?.blockNumber, leg?.position], [included.blockNumber, included.transactionIndex])
  })
})
