// Package secp256k1 recovers public keys eight at a time in the lanes of AVX-512 IFMA, or four at a time in those of
// AVX2 with FMA.
//
// The answer for every input is go-ethereum's, which is libsecp256k1's. The lanes give a key only where every step
// was an ordinary one, and never refuse a signature: whatever they do not finish goes to the library, as does
// everything on other processors, with the build tag purego, or after UseLibraryOnly. No signature's key depends
// on another signature.
//
// Nothing here takes constant time, so it must never see a secret.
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

// A Recovery is a signed digest, and what RecoverAll finds.
type Recovery struct {
	Digest    [32]byte
	Signature [65]byte // r ‖ s ‖ recovery id

	Key   [64]byte // x ‖ y, or zero if not Valid
	Valid bool
}

// RecoverAll sets each Key and Valid as crypto.Ecrecover would.
func RecoverAll(all []Recovery) {
	var leftToLibrary uint64
	for group := range slices.Chunk(all, lanesInUse()) {
		var done [Lanes]bool
		if using != byLibrary && len(group) >= paces[using].fewest {
			done = pass(group)
		}
		for i := range group {
			if !done[i] {
				group[i].recoverAlone()
				leftToLibrary++
			}
		}
	}
	recoveredByAssembly.Add(uint64(len(all)) - leftToLibrary)
	recoveredByLibrary.Add(leftToLibrary)
}

var recoveredByAssembly, recoveredByLibrary atomic.Uint64

// RecoveredByAssembly returns how many signatures this process has recovered with this package's assembly.
func RecoveredByAssembly() uint64 { return recoveredByAssembly.Load() }

// RecoveredByLibrary returns how many signatures this process has given to libsecp256k1, valid or not.
func RecoveredByLibrary() uint64 { return recoveredByLibrary.Load() }

func (r *Recovery) recoverAlone() {
	key, err := crypto.Ecrecover(r.Digest[:], r.Signature[:])
	if r.Key, r.Valid = [64]byte{}, err == nil; r.Valid {
		r.Key = [64]byte(key[1:])
	}
}

// pass computes (s·R − digest·G) / r for each signature, where R has r as its x, and the recovery id as the parity of
// its y. It reports which it finished. Idle and failed lanes go through the same steps, on numbers that mean nothing.
func pass(group []Recovery) (done [Lanes]bool) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)

	var r, s [Lanes]fr.Element
	var oddY [Lanes]bool
	for i := range group {
		sig := &group[i].Signature
		done[i] = readScalar(&r[i], sig[:32]) && readScalar(&s[i], sig[32:64]) && sig[64] <= 1
		if !done[i] {
			r[i].SetOne() // A zero would spoil the inverses of the others.
		}
		oddY[i] = sig[64] == 1
		w.point.x.set(i, new(uint256.Int).SetBytes32(sig[:32]))
	}
	if !invertAll(r[:len(group)]) {
		return [Lanes]bool{}
	}
	var u, v scalars
	for i := range group {
		var digest fr.Element
		readScalar(&digest, group[i].Digest[:])
		u.set(i, digest.Neg(&digest).Mul(&digest, &r[i]))
		v.set(i, s[i].Mul(&s[i], &r[i]))
	}
	if len(group) <= lanesInUse()/2 {
		u.spread()
		v.spread()
		for i := range lanesInUse() / 2 {
			w.point.x.setLimbs(i+lanesInUse()/2, new(w.point.x.limbs(i)))
		}
	}

	finished := w.combine(&u, &v, &oddY)
	for i := range group {
		done[i] = done[i] && finished[i]
		if done[i] {
			x, y := w.sum.x.get(i), w.sum.y.get(i)
			x.PutUint256(group[i].Key[:32])
			y.PutUint256(group[i].Key[32:])
			group[i].Valid = true
		}
	}
	return done
}

// readScalar sets z to b modulo n, and reports whether b is from 1 to n − 1.
//
// The words of z are the number's own, and not its Montgomery form, which would cost a multiplication each way.
// A product of such a number and one in Montgomery form has its own words again.
func readScalar(z *fr.Element, b []byte) bool {
	var k uint256.Int
	inRange := k.SetBytes32(b).Lt(order)
	if !inRange {
		k.Sub(&k, order)
	}
	*z = fr.Element(k)
	return inRange && !k.IsZero()
}
