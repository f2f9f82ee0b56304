# 4612. A recovery that undoes a chain's only surety lifts the cap on its withdrawals

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test, the successor let that chain give up any amount, and the operator could set no cap. A team that ran the chain could have taken all
  of its users' ether, by the credits of bug 1563.
- **Cause:** The fix of bug 2402 made such a chain as it was before its surety, and only a chain with a surety had a cap.
- **Fix:** The chain still gets promises, but keeps its cap. That is 0 until the surety is paid again, unless the operator has set one. The plan says so.
- **Cost:** Its withdrawals wait for that deposit, or for `collateral allow-withdrawals`. The cashbook has one more optional field.
- **Test:** `TestAChainWhoseOnlySuretyIsUndoneKeepsItsCap`
