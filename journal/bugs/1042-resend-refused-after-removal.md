# 1042. Just after a chain's removal, a wallet's resend of a paid leg is refused

- **State:** fixed
- **Found by:** a random seed of the simulation, before any release had it
- **How it showed:** A bundle landed. Five seconds later its chain had left, and a resend of one leg got `unknown_chain`.
- **Cause:** The book forgot the chain's accounts at once, and so could not tell that the nonce was spent.
- **Fix:** It keeps them for the 70 s in which requests may be repeated.
- **Test:** `TestTheBookForgetsTheAccountsOfAChainThatHasLeft`
