package ethtx

// Outbids reports whether tx offers no less than other in either of its fee's two limits, and more in one.
func (tx *Tx) Outbids(other *Tx) bool {
	feeCap, tipCap := tx.FeeCap.Cmp(&other.FeeCap), tx.TipCap.Cmp(&other.TipCap)
	return min(feeCap, tipCap) >= 0 && max(feeCap, tipCap) > 0
}
