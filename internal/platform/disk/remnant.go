package disk

// IsRemnant reports whether a file can hold found after a write of wanted, which a crash or a full disk may have cut short,
// or left with zeros.
func IsRemnant(found, wanted []byte) bool {
	for i, b := range found {
		if i >= len(wanted) || b != 0 && b != wanted[i] {
			return false
		}
	}
	return true
}
