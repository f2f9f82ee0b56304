package whole

import (
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	userCount = 6
	// bankerIndex follows those of the operator's own user and of the others.
	bankerIndex = userCount + 1
	// callTimeout is beyond the 5 s within which a gateway answers a request that does not wait in the book.
	callTimeout = 6 * time.Second
	// retryPause is the least pause before a user asks again.
	retryPause = 20 * time.Millisecond
)

// A refusal is the data of an error. It is zero if the node gave no answer.
type refusal struct {
	Reason                 string
	ChainID, ExpectedNonce hexutil.Uint64
	LimitsPassed           bool
	NonceUnknown           bool `json:"-"`
}

func refusalIn(err error) (r refusal) {
	if answer, ok := errors.AsType[*rpcclient.Error](err); ok {
		_ = json.Unmarshal(must(json.Marshal(answer.Data)), &r) // Data of another form gives no reason.
		r.NonceUnknown = answer.Data.NonceUnknown
	}
	return r
}

func isNonceRefusal(reason string) bool {
	return reason == "nonce_too_low" || reason == "nonce_too_high"
}

// users send requests to the gateways, and keep all that they send and get.
type users struct {
	// mayWithdraw is set once the latest release is in force.
	mayWithdraw bool

	*network
	*promises
	all []*user
	// banker pays the deposits of a public network, and does nothing else.
	banker *user
	// pause is the longest pause between two requests of a user, and dataBytes is the most data in a transaction.
	pause     time.Duration
	dataBytes int
	// hurried is closed to end all users' pauses.
	hurried   chan struct{}
	isStopped bool
	running   sync.WaitGroup
	waits     []wait
	// gapWaits are those of transactions that came before the nonce below theirs.
	gapWaits []wait
}

// A user has one request under way at a time.
type user struct {
	key     *ecdsa.PrivateKey
	address common.Address
	// nonces holds the next nonce on each chain, as far as the user knows.
	nonces map[uint64]uint64
	// last is the latest request that got a promise.
	last *request
}

// pass moves the user's nonces past those of a request.
func (u *user) pass(r *request) {
	for _, tx := range r.txs {
		u.nonces[tx.ChainId().Uint64()] = tx.Nonce() + 1
	}
}

// A request is what a user sent, and what became of it.
type request struct {
	id     common.Hash
	sender *user
	txs    []*types.Transaction
	limits limits
	sent   moment
	// wasCalledBroken is set if a wallet was told that its promise has broken.
	wasCalledBroken bool
	// isNeverDelivered is set once a gateway has refused the delivery because the promise has broken. Its user then asks without waitFor.
	isNeverDelivered bool
	// hasExpired is set by the one refusal that speaks of all attempts.
	hasExpired bool
	// datedBy is an earlier request, whose promised block this one names as its min, or nil.
	datedBy *request
	// isFromWallet is set if the first attempt was eth_sendRawTransaction.
	isFromWallet bool
	// hadNoAnswer is set by an attempt that got neither a receipt nor a refusal.
	hadNoAnswer bool
	// mustBeRefused is set if the sender could never pay, or the nonces have a gap.
	mustBeRefused bool
	// isBound is set if the legs are bound, to another request if this one must be refused.
	isBound bool
	// bundle is what the legs of a whole request are bound to, or nil.
	bundle   *promise.Bundle
	receipts []heldReceipt
	// failures describes the attempts that got no receipt.
	failures []string
}

func (r *request) mayBeAdmitted() bool {
	return (r.hadNoAnswer && !r.hasExpired) || len(r.receipts) > 0
}

// awaitsDelivery chooses the half of the requests that wait for the delivery of their legs, except at a wallet's endpoint.
func (r *request) awaitsDelivery() bool { return r.id[0]%2 == 0 && !r.isNeverDelivered }

func (r *request) hasLimits() bool { return r.limits.Blocks != nil || r.limits.ExpiresAtMs != 0 }

// A promiseParameter is the parameter of keelhaul_promise.
type promiseParameter struct {
	Txs []hexutil.Bytes `json:"txs"`
	limits
	WaitFor string `json:"waitFor,omitempty"`
}

type limits struct {
	MaxBlocksAhead hexutil.Uint64 `json:"maxBlocksAhead,omitempty"`

	Blocks      []blockLimit    `json:"blocks,omitempty"`
	ExpiresAtMs hexutil.Uint64  `json:"expiresAtMs,omitempty"`
	Penalty     hexutil.Uint64  `json:"penalty,omitempty"`
	MinPenalty  *hexutil.Uint64 `json:"minPenalty,omitempty"`
	Beneficiary common.Address  `json:"beneficiary,omitzero"`
	Salt        common.Hash     `json:"salt,omitzero"`
}

type blockLimit struct {
	ChainID hexutil.Uint64 `json:"chainId"`
	Min     hexutil.Uint64 `json:"min,omitempty"`
	Max     hexutil.Uint64 `json:"max"`
}

func (r *request) parameter() (p promiseParameter) {
	p.limits = r.limits
	if r.awaitsDelivery() {
		p.WaitFor = "delivered"
	}
	for _, tx := range r.txs {
		p.Txs = append(p.Txs, must(tx.MarshalBinary()))
	}
	return p
}

type heldReceipt struct {
	*promise.Receipt
	got moment
}

// A wait lasts until a user has a promise, however often the nonce has to change.
type wait struct {
	// request is the latest one.
	request     *request
	from, until moment
	// attempts has those that failed.
	attempts []attempt
	// needed holds the chains that the user wanted, and the gateways that the user asked.
	needed nodes
	// obstacle is the last error that was one.
	obstacle error
}

// An attempt is a call that has failed.
type attempt struct {
	period
	server *node
	err    error
	// isObstacle is set unless the caller's own nonce or connection was out of date.
	isObstacle bool
	// isFromWallet is set if the call was eth_sendRawTransaction.
	isFromWallet bool
}

func (a attempt) String() string {
	return fmt.Sprintf("%q from %.3f to %.3f", refusalIn(a.err).Reason, a.from.Seconds(), a.until.Seconds())
}

func newUsers(n *network, random *rand.Rand) *users {
	u := &users{
		network: n, promises: newPromises(n), hurried: make(chan struct{}), banker: newUser(bankerIndex),
		pause:     oneOf(random, time.Second, 2*time.Second, 3*time.Second),
		dataBytes: oneOf(random, 0, 0, 1<<10, 60<<10),
	}
	if n.prunes {
		u.dataBytes = 60 << 10 // Only full files are pruned.
	}
	for i := range userCount + 1 {
		u.all = append(u.all, newUser(i))
	}
	return u
}

func newUser(index int) *user {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{byte(index)}))
	return &user{key: key, address: crypto.PubkeyToAddress(key.PublicKey), nonces: map[uint64]uint64{}}
}

// start starts all users but the first, who is the operator's own.
func (u *users) start() {
	for _, sender := range u.all[1:] {
		u.running.Go(func() {
			for !u.isStopped {
				u.act(sender)
				select {
				case <-time.After(rand.N(u.pause)):
				case <-u.hurried:
					time.Sleep(rand.N(10 * time.Millisecond))
				}
			}
		})
	}
}

// hurry makes every user who is idle send a request.
func (u *users) hurry() {
	close(u.hurried)
	u.hurried = make(chan struct{})
}

func (u *users) stop() {
	u.isStopped = true
	u.hurry()
	u.running.Wait()
}

// awaitService gets a promise for a bundle on all chains.
func (u *users) awaitService(limit time.Duration) error {
	began := u.now()
	_, err := u.obtain(u.all[0], u.of(config.ChainRole), func() bool { return u.now()-began > limit })
	return err
}

// obtain asks until it has a promise with a leg on each of the given chains. It repeats a request whose outcome is
// unknown. If it learns of another nonce, it makes a new request.
func (u *users) obtain(sender *user, legs nodes, givesUp func() bool) (wait, error) {
	waited := wait{from: u.now(), needed: slices.Clone(legs)}
	for {
		r := u.compose(sender, legs, anyAmount())
		waited.request = r
		err := u.insistOn(&waited, givesUp)
		refused := refusalIn(err)
		switch {
		case err == nil:
			sender.pass(r)
			sender.last = r
			return waited, nil
		case givesUp():
			return waited, err
		case refused.NonceUnknown:
			u.noteUnknownNonce(r, err)
			time.Sleep(retryPause)
			continue
		}
		u.noteNonce(sender, uint64(refused.ChainID), uint64(refused.ExpectedNonce))
		sender.nonces[uint64(refused.ChainID)] = uint64(refused.ExpectedNonce)
		time.Sleep(retryPause)
	}
}

// insistOn sends a request until it has a promise, or is refused for its nonce.
func (u *users) insistOn(waited *wait, givesUp func() bool) error {
	for {
		gateway := u.anyGateway()
		waited.needed = append(waited.needed.without(nodes{gateway}), gateway)
		r, asked := waited.request, u.now()
		err := u.send(r, gateway)
		if waited.until = u.now(); err == nil {
			return nil
		}
		reason := refusalIn(err).Reason
		failed := attempt{
			period: period{asked, u.now()}, server: gateway, err: err,
			isObstacle:   !isNonceRefusal(reason) && !u.wasCutWhileIdle(err),
			isFromWallet: r.isFromWallet && asked == r.sent,
		}
		if waited.attempts = append(waited.attempts, failed); failed.isObstacle {
			waited.obstacle = err
		}
		if isNonceRefusal(reason) || givesUp() {
			return err
		}
		time.Sleep(pauseAfter(waited.until - r.sent))
	}
}

// pauseAfter returns how long a user who has waited for some time pauses before asking again.
func pauseAfter(waited time.Duration) time.Duration {
	return retryPause + min(waited, 3*time.Second)/10
}

// compose signs transfers to other users.
func (u *users) compose(sender *user, legs nodes, amount *big.Int) *request {
	var txs []*types.Transaction
	earlier := map[uint64]uint64{}
	for _, leg := range legs {
		chain := u.Genesis.Chains[u.Genesis.ChainByName(leg.Name)]
		var data []byte
		to := &u.all[rand.N(len(u.all))].address
		if u.mayWithdraw && amount.Sign() > 0 && rand.N(withdrawalOdds) == 0 {
			to, data = &payments.DepositVault, []byte(promise.WithdrawalData)
		} else if u.dataBytes > 0 && rand.N(3) == 0 {
			data = make([]byte, rand.N(u.dataBytes))
		}
		id, fee := new(big.Int).SetUint64(chain.ChainID), new(big.Int).SetUint64(chain.BaseFee)
		tx := types.MustSignNewTx(sender.key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
			ChainID: id, Nonce: sender.nonces[chain.ChainID] + earlier[chain.ChainID], GasFeeCap: fee,
			To: to, Value: amount,
			Data: data, Gas: ethtx.IntrinsicGas(data, false),
		})
		earlier[chain.ChainID]++
		txs = append(txs, tx)
	}
	return u.newRequest(sender, txs...)
}

func (u *users) newRequest(sender *user, txs ...*types.Transaction) *request {
	var hashes []common.Hash
	for _, tx := range txs {
		hashes = append(hashes, tx.Hash())
	}
	r := &request{id: promise.RequestID(hashes, common.Hash{}), sender: sender, txs: txs, sent: u.now()}
	u.requests = append(u.requests, r)
	return r
}

// send makes one attempt, as a wallet or with Keelhaul's own method.
func (u *users) send(r *request, gateway *node) error {
	raw := r.parameter().Txs
	asked := u.now()
	receipt := new(promise.Receipt)
	if len(raw) == 1 && !r.hasLimits() && r.limits.MaxBlocksAhead == 0 && !r.isBound && asked == r.sent && rand.N(3) == 0 {
		r.isFromWallet = true
		chain := u.Genesis.Chains[u.Genesis.ChainByID(r.txs[0].ChainId().Uint64())]
		if err := call(gateway.URL()+"/chain/"+chain.Name, nil, "eth_sendRawTransaction", raw[0]); err != nil {
			u.noteFailure(r, err)
			return err
		}
		err := call(gateway.URL(), &receipt, "keelhaul_getReceipt", r.id)
		if err == nil && receipt == nil {
			err = fmt.Errorf("%s accepted transaction %s, and has no receipt for it", gateway, r.txs[0].Hash())
			if !u.wasOverriddenSince(asked) {
				u.judge.violate(samePromise, "%v", err)
			}
		}
		if err != nil {
			r.hadNoAnswer = true
			return err
		}
	} else {
		var err error
		if receipt, err = u.askForPromise(r, gateway, 0); err != nil {
			u.noteFailure(r, err)
			return err
		}
	}
	u.noteReceipt(r, receipt)
	return nil
}
