package ethtx

// RecoverAll calls Recover on each transaction, and puts its error in errs, which is as long as txs.
func RecoverAll(txs []*Tx, errs []error) {
	for i, tx := range txs {
		errs[i] = tx.Recover()
	}
}
