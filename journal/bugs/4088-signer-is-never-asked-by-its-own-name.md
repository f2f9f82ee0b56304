# 4088. A signer that has `eth_signTypedData` is never asked for it

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A signer answered `eth_signTypedData_v4` with the status 504, as Web3Signer does without a node behind it.
  `admin set-operator` failed, and advised to run it again.
- **Cause:** Only the code -32601 led to the next name, and the answer was read as that of a node.
- **Fix:** Any failure but a person's refusal leads to the next name, and the error gives each one's. An answer may have any ID
  and any data. A signature may have any v, a high s, or the form of EIP-2098.
- **Cost:** A signer that fails for another cause is asked three times.
- **Test:** `TestASignerIsAskedByEachNameUntilAPersonDeclines`, `TestEveryFormOfASignatureIsTaken`.
