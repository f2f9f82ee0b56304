# 316. A chain's basis from a lost or invented term outranks the log even after an override

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** It did not show in use. After such a report, every restart of most sequencers would have needed
  another override.
- **Cause:** An override went past every sequence number that a witness reported, but not past the term of its basis,
  and any term was believed.
- **Fix:** The term of a basis is checked like a sequence number, and the override is dated after it.
- **Cost:** none
- **Test:** `TestAnOverrideOutranksEveryBasisThatIsBelieved`, which fails without the fix.
