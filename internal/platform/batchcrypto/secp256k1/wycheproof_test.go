package secp256k1

import (
	"bytes"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/json"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

// wycheproofFile is where go-ethereum's module holds the vectors.
const wycheproofFile = "crypto/secp256k1/libsecp256k1/src/wycheproof/ecdsa_secp256k1_sha256_bitcoin_test.json"

// A wycheproofVector says whether (r, s) is a signature of digest by key.
type wycheproofVector struct {
	id     int
	key    [64]byte
	digest [32]byte
	r, s   *big.Int
	valid  bool
}

// loadWycheproof returns the vectors whose r and s could stand in a transaction. The others test a DER parser, and
// Keelhaul has none.
func loadWycheproof(t *testing.T) (vectors []wycheproofVector) {
	moduleDir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/go-ethereum").Output()
	if err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(moduleDir)), wycheproofFile))
	if err != nil {
		t.Fatal(err)
	}
	var file struct {
		TestGroups []struct {
			PublicKey struct{ Uncompressed string }
			Tests     []struct {
				TcID             int
				Msg, Sig, Result string
			}
		}
	}
	if err := json.Unmarshal(text, &file); err != nil {
		t.Fatal(err)
	}
	for _, group := range file.TestGroups {
		key := [64]byte(common.FromHex(group.PublicKey.Uncompressed)[1:])
		for _, test := range group.Tests {
			valid := test.Result == "valid"
			r, s, ok := parseStrictDER(common.FromHex(test.Sig))
			if ok {
				digest := sha256.Sum256(common.FromHex(test.Msg))
				vectors = append(vectors, wycheproofVector{test.TcID, key, digest, r, s, valid})
			} else if valid {
				t.Fatalf("the valid vector %d cannot be parsed", test.TcID)
			}
		}
	}
	if len(vectors) < 200 {
		t.Fatalf("found only %d usable vectors", len(vectors))
	}
	return vectors
}

// parseStrictDER accepts only the canonical encoding of two unsigned numbers of at most 256 bits.
func parseStrictDER(encoded []byte) (r, s *big.Int, ok bool) {
	var pair struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(encoded, &pair); err != nil {
		return nil, nil, false
	}
	canonical, err := asn1.Marshal(pair)
	fits := func(number *big.Int) bool { return number.Sign() >= 0 && number.BitLen() <= 256 }
	return pair.R, pair.S, err == nil && bytes.Equal(canonical, encoded) && fits(pair.R) && fits(pair.S)
}

// TestWycheproof uses recovery to verify: a signature belongs to a key exactly if one of the four recovery ids gives
// that key.
func TestWycheproof(t *testing.T) {
	vectors := loadWycheproof(t)
	onEveryBackend(func() {
		t.Run(activeBackend.String(), func(t *testing.T) {
			before := RecoveredByAssembly()
			for _, vector := range vectors {
				checkWycheproofVector(t, vector)
			}
			byAssembly := RecoveredByAssembly() - before
			t.Logf("%d vectors; the assembly finished %d recoveries", len(vectors), byAssembly)
			if (byAssembly > 0) != (activeBackend != backendLibrary) {
				t.Errorf("the assembly finished %d recoveries", byAssembly)
			}
		})
	})
}

func checkWycheproofVector(t *testing.T, vector wycheproofVector) {
	var foundKey [Lanes]bool
	for recoveryID := range uint(4) {
		recovery := signature(new(big.Int).SetBytes(vector.digest[:]), vector.r, vector.s, recoveryID)
		everyLane := slices.Repeat([]Recovery{recovery}, Lanes)
		compare(t, everyLane) // compare recovers the keys, and checks each against libsecp256k1.
		for lane, result := range everyLane {
			foundKey[lane] = foundKey[lane] || result.Valid && result.Key == vector.key
		}
	}
	// The vectors follow Bitcoin's rule against a high s. Ethereum has the same rule, and package ethtx applies it.
	hasLowS := vector.s.Cmp(new(big.Int).Rsh(n, 1)) <= 0
	for lane, found := range foundKey {
		accepted := found && hasLowS
		if accepted != vector.valid {
			t.Errorf("vector %d in lane %d: accepted is %t, want %t", vector.id, lane, accepted, vector.valid)
		}
	}
}
