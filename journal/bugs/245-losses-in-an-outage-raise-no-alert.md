# 245. Promises that break in a long outage raise no alert

- **State:** fixed
- **Found by:** reading the rules of the alerts
- **How it showed:** With no oracle or member ready for over five minutes, the total of broken promises came back
  higher, and PromisesBroken stayed silent. BondSlashed did the same after an hour.
- **Cause:** Each rule compared the total with its lowest value in that time. Since bug 169 only ready nodes count, so
  after a longer outage the only values were the new ones.
- **Fix:** Prometheus records the two totals, and each rule also compares with the last value from before its time, up
  to 15 days back.
- **Cost:** Two recorded series.
- **Test:** `TestPrometheusTakesTheRules` plays a new case of e2e/operators/alerts_test.yml, which fails with the old
  rules.
