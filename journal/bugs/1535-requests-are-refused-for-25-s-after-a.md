# 1535. Requests are refused for 25 s after a stall

- **State:** limit
- **Found by:** a review of the journal
- **How it showed:** In stalls.json, about ten requests a second were refused from the end of the 8 s stall to the end
  of the run.
- **Cause:** It is the load, not the network. Requests that end in `outcome_unknown` during the stall may be promised
  all the same. The load generator does not repeat them, and uses their nonces again when it next draws those senders,
  which for most takes many seconds. At 2,000 requests a second, every refusal from 5 s after the stall was
  `nonce_too_low`: 77 in all, beside 261 promises that no client held. At 40,000 the tail showed in six runs of six, of
  both releases, with clean audits.
- **Fix:** None is possible: the nonce is used, so the refusal is the right answer. Both clients repeat a request whose
  outcome is unknown.
- **Cost:** none
- **Test:** `workloads/stalls.json`
- **Checked again:** The limit holds. The first transaction is promised, and a chain takes only one for each nonce, so a
  promise for the second would have to break.
