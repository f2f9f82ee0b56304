# 4376. A surety that the operator has paid returns to its replaced key

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The operator pledged a surety with its own key, and then changed that key. At the chain's removal the surety went to
  the old one, which may be stolen.
- **Cause:** A surety returns to its payer, and nothing can move it before.
- **Fix:** From release 7 on, it goes to the present operator if its payer was the operator then.
- **Cost:** None. Only the old key can add to such a surety, as before.
- **Test:** `TestTheSuretyOfAReplacedOperatorGoesToTheNewOne`.
