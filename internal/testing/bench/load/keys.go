package load

import (
	"fmt"
	"runtime"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"
)

const (
	deriveBatchSize = 4096 // the number of accounts that share one field inversion
	presignatures   = 256  // one for each first byte of a digest
)

// A keyring signs for millions of accounts, in a few microseconds for each signature.
//
// The costly part of an ECDSA signature does not depend on the message or the key, so it is computed before the run, as
// a presignature. A transaction can then be signed during the run, with whatever nonce its sender has then.
//
// Presignatures are reused, and the keys are consecutive numbers. Nodes get ordinary signatures, at the full cost of
// recovery, but an observer could work out the keys. Never do this for an account that holds anything of value.
type keyring struct {
	first     secp256k1.ModNScalar // the key of account 0
	addresses []common.Address
	presigned [presignatures]presignature
}

// A presignature holds the values of an ECDSA signature that depend only on its secret nonce k. The field odd is the
// parity of the y coordinate of k's point.
//
// The signature of account i is s = (digest + (first + i)·r) / k. So it is ofFirst, plus i times perAccount, plus the digest
// times kInverse. Those two factors are in Montgomery form, which makes their products with plain numbers plain.
type presignature struct {
	r                             uint256.Int
	ofFirst, perAccount, kInverse fr.Element
	odd                           bool
}

// A signature's s is a plain number.
type signature struct {
	r   uint256.Int
	s   fr.Element
	odd bool
}

var (
	curveOrder     = uint256.MustFromBig(fr.Modulus())
	halfCurveOrder = new(uint256.Int).Rsh(curveOrder, 1)
)

// newKeyring derives the given number of accounts from label.
func newKeyring(label string, accounts int) *keyring {
	k := &keyring{first: scalarOf(label), addresses: make([]common.Address, accounts)}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for from := 0; from < accounts; from += deriveBatchSize {
		workers.Go(func() error {
			deriveAddresses(k.key(uint32(from)), k.addresses[from:min(accounts, from+deriveBatchSize)])
			return nil
		})
	}
	for i := range k.presigned {
		k.presigned[i] = k.presign(scalarOf(fmt.Sprint(label, "/", i)))
	}
	_ = workers.Wait() // no worker fails
	return k
}

func scalarOf(label string) (s secp256k1.ModNScalar) {
	s.SetByteSlice(crypto.Keccak256([]byte(label)))
	return s
}

func (k *keyring) key(account uint32) (key secp256k1.ModNScalar) {
	key.SetInt(account).Add(&k.first)
	return key
}

// deriveAddresses fills in the addresses of consecutive keys. Each public key is the previous one plus the curve's
// generator, and Montgomery's trick inverts all their Z coordinates at once. That is far cheaper than one scalar
// multiplication for each key.
func deriveAddresses(first secp256k1.ModNScalar, addresses []common.Address) {
	var generator, next secp256k1.JacobianPoint
	secp256k1.ScalarBaseMultNonConst(new(secp256k1.ModNScalar).SetInt(1), &generator)
	generator.ToAffine()
	secp256k1.ScalarBaseMultNonConst(&first, &next)
	points := make([]secp256k1.JacobianPoint, len(addresses))
	before := make([]secp256k1.FieldVal, len(addresses))
	product := new(secp256k1.FieldVal).SetInt(1)
	for i := range points {
		points[i] = next
		before[i] = *product
		product.Mul(&next.Z)
		secp256k1.AddNonConst(&points[i], &generator, &next)
	}
	inverse := product.Inverse()
	keccak := crypto.NewKeccakState()
	var public [64]byte
	for i := len(points) - 1; i >= 0; i-- {
		var zInverse, scale secp256k1.FieldVal
		p := &points[i]
		zInverse.Mul2(inverse, &before[i])
		inverse.Mul(&p.Z)
		p.X.Mul(scale.SquareVal(&zInverse)).Normalize().PutBytesUnchecked(public[:32])
		p.Y.Mul(scale.Mul(&zInverse)).Normalize().PutBytesUnchecked(public[32:])
		hash := crypto.HashData(keccak, public[:])
		addresses[i] = common.Address(hash[12:])
	}
}

func (k *keyring) presign(nonce secp256k1.ModNScalar) (pre presignature) {
	var point secp256k1.JacobianPoint
	secp256k1.ScalarBaseMultNonConst(&nonce, &point)
	point.ToAffine()
	pre.odd = point.Y.IsOdd()
	elementOf := func(b [32]byte) *fr.Element { return new(fr.Element).SetBytes(b[:]) }
	r := elementOf(*point.X.Bytes())
	pre.r = r.Bits()
	pre.perAccount.Mul(r, pre.kInverse.Inverse(elementOf(nonce.Bytes())))
	pre.ofFirst = new(fr.Element).Mul(&pre.perAccount, elementOf(k.first.Bytes())).Bits()
	return pre
}

// sign returns a signature with a low s.
func (k *keyring) sign(account uint32, digest common.Hash) signature {
	pre := &k.presigned[digest[0]]
	var z uint256.Int
	if !z.SetBytes32(digest[:]).Lt(curveOrder) {
		z.Sub(&z, curveOrder)
	}
	sig := signature{r: pre.r, s: fr.Element(z), odd: pre.odd}
	ofAccount := fr.Element{uint64(account)}
	sig.s.Mul(&sig.s, &pre.kInverse).Add(&sig.s, ofAccount.Mul(&ofAccount, &pre.perAccount)).Add(&sig.s, &pre.ofFirst)
	if s := uint256.Int(sig.s); s.Gt(halfCurveOrder) {
		sig.flip()
	}
	return sig
}

// flip negates s. The result is the other ECDSA signature with the same r; Ethereum accepts only the one with the low
// s.
func (s *signature) flip() {
	s.s.Neg(&s.s)
	s.odd = !s.odd
}
