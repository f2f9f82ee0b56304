package main

import (
	"context"
	"crypto/ecdsa"
	crand "crypto/rand"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
)

// This file has the clients' side of docs/money.md: a sender whose promise broke takes payouts, and spends them. Every
// payout that it signs goes to a new address, so that address's balance shows whether, and how often, it was paid.

// payoutDivisor is the part of its balance that a sender takes at a time, so that payouts go on through all faults.
const payoutDivisor = 16

// takePayouts takes one payout after another until the context sending ends, and returns once none is pending.
func (s *sender) takePayouts(ctx, sending context.Context) {
	for sleep(sending, rand.N(2*time.Second)) {
		ledger, err := s.readLedger(ctx, s.address)
		if err != nil || ledger.Balance.ToInt().Sign() == 0 {
			continue // An old release has no payouts.
		}
		amount := new(big.Int).Div(ledger.Balance.ToInt(), big.NewInt(payoutDivisor))
		amount.Add(amount, common.Big1)
		if s.isPublic() { // On a public network, a small part would not pay for the gas of its spending.
			amount = ledger.Balance.ToInt()
		}
		var round sync.WaitGroup
		switch rand.N(6) {
		case 0: // A stranger signs.
			stranger, _ := crypto.GenerateKey() // GenerateKey fails only if the system has no randomness.
			s.sendPayout(ctx, s.signPayout(stranger, ledger.Nonce, amount))
		case 1: // It exceeds the balance.
			tooMuch := new(big.Int).Add(ledger.Balance.ToInt(), big.NewInt(params.Ether))
			s.sendPayout(ctx, s.signPayout(s.key, ledger.Nonce, tooMuch))
		case 2: // Another payout competes for the nonce.
			round.Go(func() { s.collect(ctx, s.signPayout(s.key, ledger.Nonce, amount)) })
		}
		s.collect(ctx, s.signPayout(s.key, ledger.Nonce, amount))
		round.Wait()
	}
}

// A signedPayout is a payout that has been added to the recording.
type signedPayout struct {
	Payout
	index int // is the payout's index in Recording.Payouts
	chain Chain
	payee *sender // has the key of the address that is paid
}

// signPayout signs a payout of the sender's balance to a new address on a random chain, and adds it to the recording.
func (s *sender) signPayout(key *ecdsa.PrivateKey, nonce number, amount *big.Int) signedPayout {
	p := signedPayout{chain: pick(s.presentChains()), payee: newSender(s.recorder, newKey(), rand.N(len(s.Gateways)), s.tasks)}
	if p.chain.isEVM() { // It takes only whole gwei.
		amount = new(big.Int).Sub(amount, new(big.Int).Mod(amount, big.NewInt(params.GWei)))
	}
	p.Payout = Payout{s.address, nonce, p.chain.ChainID, p.payee.address, (*hexutil.Big)(amount), nil}
	p.Signature, _ = crypto.Sign(p.digest(s.domain), key) // The key and the digest are valid.
	p.Signature[crypto.RecoveryIDOffset] += signatureVBase
	s.locked(func() {
		p.index = len(s.recording.Payouts)
		s.recording.Payouts = append(s.recording.Payouts, p.Payout)
	})
	return p
}

// digest returns the EIP-712 digest that the payout's account signs.
func (p *Payout) digest(domain apitypes.TypedDataDomain) []byte {
	typed := apitypes.TypedData{Types: eip712, PrimaryType: "Payout", Domain: domain, Message: message{
		"account": p.Account.Hex(), "nonce": p.Nonce.String(), "chainId": p.ChainID.String(),
		"to": p.To.Hex(), "amount": p.Amount.String(),
	}}
	digest, _, _ := apitypes.TypedDataAndHash(typed) // Every field fits its type.
	return digest
}

// collect sends a payout twice at once, waits until it is credited or returned, replays it, and spends it.
func (s *sender) collect(ctx context.Context, p signedPayout) {
	var copies sync.WaitGroup
	copies.Go(func() { s.sendPayout(ctx, p) })
	call := s.sendPayout(ctx, p)
	copies.Wait()
	isSpent := call.Result != nil && rand.N(3) == 0 && p.spend(ctx, spendEarly)
	for sleep(ctx, time.Second) {
		ledger, err := s.readLedger(ctx, s.address)
		i := slices.IndexFunc(ledger.Payouts, func(shown PayoutStatus) bool { return shown.To == p.To })
		if err != nil || i < 0 {
			return
		}
		if shown := ledger.Payouts[i]; shown.Status != "pending" {
			s.tasks.Go(func() { s.sendPayout(ctx, p) })
			if shown.Status == "credited" && !isSpent {
				s.tasks.Go(func() { p.spendOnceFinal(ctx, *shown.BlockNumber) })
			}
			return
		}
	}
}

// sendPayout sends a payout to random gateways and members until one decides it, and returns the last call.
func (r *recorder) sendPayout(ctx context.Context, p signedPayout) Call {
	for {
		call := makeCall(ctx, p.index, pick(slices.Concat(r.Gateways, r.Settlement)), "keelhaul_payout", p.Payout)
		r.locked(func() { r.recording.PayoutCalls = append(r.recording.PayoutCalls, call) })
		if call.isDecided() || !sleep(ctx, 200*time.Millisecond) {
			return call
		}
	}
}

// readLedger records and returns what a random gateway or member shows of an address's balance and payouts.
func (r *recorder) readLedger(ctx context.Context, address common.Address) (LedgerAccount, error) {
	urls := slices.Concat(r.Gateways, r.Settlement)
	rand.Shuffle(len(urls), func(a, b int) { urls[a], urls[b] = urls[b], urls[a] })
	asked := time.Now()
	ledger, err := await[LedgerAccount](ctx, urls, "keelhaul_getPayouts", address)
	if err == nil {
		ledger.Address, ledger.Asked = address, asked
		r.locked(func() { r.recording.Ledger = append(r.recording.Ledger, ledger) })
	}
	return ledger, err
}

// spendOnceFinal waits until the sequencers know that the block which credits the payout is final. It then asks to
// spend one wei too many, and to spend all. The chain may be lagging, so it makes a few attempts.
func (p signedPayout) spendOnceFinal(ctx context.Context, block number) {
	const attempts = 5
	type slot struct{ ChainID, FinalBlock number }
	for {
		slots, err := await[[]slot](ctx, p.payee.Gateways, "keelhaul_slots")
		if slices.ContainsFunc(slots, func(s slot) bool { return s.ChainID == p.ChainID && s.FinalBlock >= block }) {
			break
		}
		if err != nil || !hasChain(p.payee.presentChains(), p.ChainID) || !sleep(ctx, 300*time.Millisecond) {
			return
		}
	}
	p.spend(ctx, spendTooMuch)
	for range attempts {
		if p.spend(ctx, spendFinal) || !sleep(ctx, 2*time.Second) {
			return
		}
	}
}

// spend asks for a transfer that costs the payout and all that an address starts with, so that only the payout can
// cover it. It reports whether the transfer was promised.
func (p signedPayout) spend(ctx context.Context, kind spendKind) bool {
	s := p.payee
	initial, err := s.initialBalance(ctx, p.chain)
	if err != nil {
		return false
	}
	value := new(big.Int).Add(initial, p.Amount.ToInt())
	if value.Sub(value, big.NewInt(int64(params.TxGas*params.GWei))).Sign() < 0 {
		return false
	}
	if kind == spendTooMuch {
		value.Add(value, common.Big1)
	}
	var shop common.Address
	crand.Read(shop[:])
	chainID, price := new(big.Int).SetUint64(uint64(p.ChainID)), big.NewInt(params.GWei)
	request := signedRequest{Request: Request{MaxBlocksAhead: 8}, firstChain: p.chain}
	request.Txs = append(request.Txs, s.signLeg(types.NewTx(&types.DynamicFeeTx{
		ChainID: chainID, To: &shop, Value: value, Gas: params.TxGas, GasFeeCap: price, GasTipCap: price,
	})))
	request = s.add(request)
	s.locked(func() { s.recording.Spends = append(s.recording.Spends, Spend{p.index, request.index, kind}) })
	call := s.sendUntilDecided(ctx, request, s.gateway)
	s.tasks.Go(func() { s.pollVerdict(ctx, request, call) })
	return call.Result != nil
}

func pick[T any](items []T) T { return items[rand.N(len(items))] }
