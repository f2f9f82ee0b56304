import assert from 'node:assert/strict'
import { test } from 'node:test'
import { type Hex, keccak256, recoverAddress, toHex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { signerOf } from '../src/signer.js'

test('a familiar key is named only where recovery would name it', async () => {
  const [usual, other] = [privateKeyToAccount(generatePrivateKey()), privateKeyToAccount(generatePrivateKey())]
  const hash = keccak256('0x')
  const signature = await usual.sign({ hash })
  const withOtherV = `${signature.slice(0, -1)}${signature.endsWith('b') ? 'c' : 'b'}` as Hex
  const others: [Hex, Hex][] = [[hash, withOtherV], [keccak256(hash), signature], [hash, await other.sign({ hash })]]
  for (const [hash, signature] of others) {
    for (let i = 0; i < 24; i++) {
      const hash = keccak256(toHex(i))
      assert.equal(await signerOf(hash, await usual.sign({ hash })), usual.address)
    }
    assert.equal(await signerOf(hash, signature), await recoverAddress({ hash, signature }))
  }
})
