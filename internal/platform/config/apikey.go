package config

import "encoding/hex"

// ID returns the first 8 bytes of the key's hash, in hex.
func (k APIKey) ID() string { return hex.EncodeToString(k.SHA256[:8]) }
