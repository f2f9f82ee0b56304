// Package secp256k1 recovers public keys from signatures in SIMD lanes: eight at a time with AVX-512 IFMA, or four at a
// time with AVX2 and FMA. One such computation for a group of signatures is called a pass.
//
// Invariants:
//   - The result for every input is that of go-ethereum, which uses libsecp256k1 ("the library").
//   - A pass gives a key only if no step met a special case, and never declares a signature invalid. Every signature
//     that a pass does not finish goes to the library. So does every signature on other processors, with the build tag
//     purego, or after UseLibraryOnly.
//   - No signature's key depends on another signature.
//   - Nothing here takes constant time, so the package must never see a secret.
//
// The notation is the usual one: p is the field's prime, n the group's order, G the generator, and R the point whose x
// is a signature's r.
//
// Read the files from the top down. recover.go has RecoverAll and one pass, and backend.go chooses the instruction set.
// inverse.go, scalar.go and digits.go prepare the scalars u and v, and ladder.go computes u·G + v·R. curve.go has the operations
// on points, and field.go the arithmetic modulo p. The field assembly files are written by hand, and the formulas
// assembly files by the program in generate. confirm.go checks keys that another node has recovered, with one sum for
// many signatures, which buckets.go computes.
package secp256k1

import (
	"slices"
	"sync/atomic"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

// Lanes is the most signatures that one pass recovers on any processor.
const Lanes = 8

// maxGroup is the most signatures that share one inversion of their r.
const maxGroup = 4 * Lanes

// A Recovery is a signed digest, together with the result that RecoverAll fills in.
type Recovery struct {
	Digest    [32]byte
	Signature [65]byte // r ‖ s ‖ recovery id

	Key   [64]byte // x ‖ y, or zero if not Valid
	Valid bool
	// PointY is the y of R, which ConfirmAll needs. It is zero if the library has recovered the key.
	PointY [32]byte
}

// RecoverAll sets each Key and Valid as crypto.Ecrecover would.
func RecoverAll(all []Recovery) {
	var leftToLibrary uint64
	for group := range slices.Chunk(all, maxGroup) {
		var done [maxGroup]bool
		if activeBackend != backendLibrary {
			done = recoverInLanes(group)
		}
		for i := range group {
			if !done[i] {
				group[i].recoverWithLibrary()
				leftToLibrary++
			}
		}
	}
	recoveredByAssembly.Add(uint64(len(all)) - leftToLibrary)
	recoveredByLibrary.Add(leftToLibrary)
}

// recoveredByAssembly and recoveredByLibrary count signatures for the node's metrics.
var recoveredByAssembly, recoveredByLibrary atomic.Uint64

// RecoveredByAssembly returns how many signatures this process has recovered with this package's assembly.
func RecoveredByAssembly() uint64 { return recoveredByAssembly.Load() }

// RecoveredByLibrary returns how many signatures this process has given to libsecp256k1, valid or not.
func RecoveredByLibrary() uint64 { return recoveredByLibrary.Load() }

// recoverWithLibrary sets Key and Valid by calling libsecp256k1.
func (r *Recovery) recoverWithLibrary() {
	key, err := crypto.Ecrecover(r.Digest[:], r.Signature[:])
	r.Key, r.PointY = [64]byte{}, [32]byte{}
	r.Valid = err == nil
	if r.Valid {
		r.Key = [64]byte(key[1:])
	}
}

// recoverInLanes reports which signatures of a group it has finished.
func recoverInLanes(group []Recovery) (done [maxGroup]bool) {
	var r, s, scratch [maxGroup]fr.Element
	for i := range group {
		sig := &group[i].Signature
		done[i] = readScalar(&r[i], sig[:32]) && readScalar(&s[i], sig[32:64]) && sig[64] <= 1
		if !done[i] {
			r[i].SetOne() // A zero would spoil the inverses of the others.
		}
	}
	if !invertAll(r[:len(group)], scratch[:]) {
		return [maxGroup]bool{}
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for first := 0; first < len(group); first += lanesInUse() {
		w.recoverPass(group[first:min(first+lanesInUse(), len(group))], r[first:], s[first:], done[first:])
	}
	return done
}

// recoverPass computes the key (s·R − digest·G) / r for each signature, where R has r as its x, and the recovery id as the
// parity of its y. It clears done for the signatures that it does not finish. Idle and failed lanes go through the same
// steps, on meaningless numbers.
func (w *workspace) recoverPass(group []Recovery, inversesOfR, s []fr.Element, done []bool) {
	// The key is u·G + v·R, where u = −digest/r and v = s/r.
	var u scalars
	var v digits
	var oddY [Lanes]bool
	for i := range group {
		sig := &group[i].Signature
		oddY[i] = sig[64] == 1
		w.point.x.set(i, new(uint256.Int).SetBytes32(sig[:32]))
		var digest fr.Element
		readScalar(&digest, group[i].Digest[:])
		u.set(i, digest.Neg(&digest).Mul(&digest, &inversesOfR[i]))
		done[i] = done[i] && v.set(i, uint256.Int(*s[i].Mul(&s[i], &inversesOfR[i])))
	}
	if len(group) <= lanesInUse()/2 {
		u.spread()
	}

	finished := w.combine(&u, &v, &oddY)
	for i := range group {
		done[i] = done[i] && finished[i]
		if done[i] {
			x, y := w.sum.x.get(i), w.sum.y.get(i)
			x.PutUint256(group[i].Key[:32])
			y.PutUint256(group[i].Key[32:])
			pointY := w.point.y.get(i)
			pointY.PutUint256(group[i].PointY[:])
			group[i].Valid = true
		}
	}
}

// readScalar sets z to the 32 bytes b modulo n, and reports whether b is from 1 to n − 1.
//
// z holds the plain number and not its Montgomery form, which would cost a multiplication each way. The product of a
// plain number and a number in Montgomery form is plain again.
func readScalar(z *fr.Element, b []byte) bool {
	var k uint256.Int
	inRange := k.SetBytes32(b).Lt(order)
	if !inRange {
		k.Sub(&k, order)
	}
	*z = fr.Element(k)
	return inRange && !k.IsZero()
}
