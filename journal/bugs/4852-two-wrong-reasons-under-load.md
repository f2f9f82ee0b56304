# 4852. Under load, the checker found three answers with an unexpected reason

- **State:** open
- **Kind:** wrong answer
- **Known issue:** In overload, 2 of 80,655 calls broke the rule that exactly the hijacked bundles get `bundle_required`, and it is not known what they got (G48). One replaced request of 1,644 got `chain_lagging`, and not `nonce_too_low` (G12).
- **No test:** The schedule `final` showed each once, in different runs. `make test` does not play it.
- **Found by:** [the schedule `final`](../runs/schedules-of-release-7.md)
- **How it showed:** The two calls were not kept. In that run every receipt had the penalty of its request, and the audit was clean. The rule held in three other runs.
- **Cause:** Not known. The book objects to a hijacked bundle before all else, so our guess is another refusal, and not a promise.
- **Fix:** None was tried.
