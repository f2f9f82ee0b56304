package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// attemptTimeout is how long one node may be silent before the call goes to the next node.
	attemptTimeout = 2 * time.Second
	// callTimeout is how long a call is retried in all. An attempt whose answer is still arriving is not cut off.
	callTimeout = 10 * time.Second
	// slowUploadRate is the speed, in bytes a second, of the slowest link that a retry allows for. A node is silent
	// until it has the whole call, and a client cannot see how much of the call is still in buffers on the way.
	slowUploadRate = 32 << 10
	// probeTimeout is how long a node may take to answer an empty request when an upload begins.
	probeTimeout = 5 * time.Second
	// queuedProbeTimeout replaces probeTimeout after the first probe. By then the upload has filled the queue of a slow
	// link, and a probe may have to pass through it several times in order to connect.
	queuedProbeTimeout = 30 * time.Second
	// roundBackoff is the pause once every node has failed. It grows with each round, up to refusedBackoff.
	roundBackoff = 100 * time.Millisecond
	// refusedBackoff is the pause after refusals that settle nothing, as those of a halted chain do for calls that may
	// have run. With it, the resends of a full batch take about half of a public rate limit.
	refusedBackoff = time.Second
)

// endpoints are the nodes that a client may call. The endpoint pool chooses the node for each attempt. This type
// decides which calls to send again, and which error a call ends in.
type endpoints struct {
	pool     *rpcclient.Pool
	silences rpcclient.Silences
	// given holds the URLs that the user gave.
	given []string
	// malformed is set if one of those is no URL. Every call then fails with it.
	malformed error
	// all holds the given URLs, followed by those of the gateways that the network lists.
	all atomic.Pointer[[]string]
	// listedMs is the Unix time at which the list of gateways was last set or asked for.
	listedMs atomic.Int64
	// turns maps each limit to a chan struct{}, which holds one element for each turn that is taken.
	turns    sync.Map
	overflow overflow
}

func newEndpoints(urls []string) *endpoints {
	e := &endpoints{given: slices.Clone(urls)}
	for _, address := range urls {
		if _, err := rpcclient.ParseURL(address); err != nil {
			e.malformed = fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	e.all.Store(&e.given)
	e.pool = rpcclient.NewGatewayPool(e.urls)
	return e
}

func (e *endpoints) urls() []string { return *e.all.Load() }

// setListed replaces the gateways that are tried after the given URLs. The listed gateways get the API key of the
// first given URL, and nothing else of it, which may be meant for a proxy. A listed gateway that is less secure than that
// URL is left out.
func (e *endpoints) setListed(listed []string) {
	first, err := url.Parse(e.given[0])
	if err != nil {
		return
	}
	all := slices.Clone(e.given)
	for _, text := range listed {
		gateway, err := url.Parse(text)
		if err != nil {
			continue
		}
		isSecureEnough := gateway.Scheme == "https" || gateway.Scheme == first.Scheme && (!isExposed(gateway) || isExposed(first) || acceptsExposure(first))
		isGiven := slices.ContainsFunc(e.given, func(given string) bool { return hostOf(given) == gateway.Host })
		if isSecureEnough && !isGiven {
			gateway.RawQuery = url.Values{"key": first.Query()["key"]}.Encode()
			all = append(all, gateway.String())
		}
	}
	e.all.Store(&all)
	e.listedMs.Store(time.Now().UnixMilli())
}

// keepListed asks for the listed gateways in the background, unless that was done within networkTTL. It serves callers
// that only read the record, and so never fetch the network. It bypasses the pool, because a settlement member does not
// know the method, and has not failed for that.
func (e *endpoints) keepListed() {
	last := e.listedMs.Load()
	if time.Since(time.UnixMilli(last)).Abs() < networkTTL || !e.listedMs.CompareAndSwap(last, time.Now().UnixMilli()) {
		return
	}
	go func() {
		for _, node := range e.urls() {
			var network struct{ Gateways []string }
			if untilSilence(false).Call(context.Background(), node, &network, "keelhaul_network") == nil {
				e.setListed(network.Gateways)
				return
			}
		}
	}()
}

func hostOf(text string) string {
	parsed, err := url.Parse(text)
	if err != nil {
		return ""
	}
	return parsed.Host
}

// A method describes what the calls of one JSON-RPC batch have in common.
type method struct {
	// path is appended to the node's URL.
	path string
	name string
	// ifUnanswered is the error that a call ends in if an attempt may have arrived and no attempt was answered.
	ifUnanswered Reason
	// isUrgent is true for the calls on the way to a receipt, which a gateway usually answers at once.
	isUrgent bool
	// mayWait is true if a call may wait in the book. Its batch then gives up its turn to others.
	mayWait bool
	// isRelayed is true for a read that every gateway passes on to the same nodes. If one says that those lack the history, that stands
	// unless another does better.
	isRelayed bool
	// limits are those of which a batch needs a turn each. The turns are taken in this order.
	limits []limit
	// retryPause is added after each attempt that settles nothing.
	retryPause time.Duration
}

// An rpcCall is one JSON-RPC call, with the outcome of its latest attempt.
type rpcCall struct {
	params []any
	// accept decodes and checks a result. If it fails, the call goes to the next node.
	accept func(json.RawMessage) error
	err    error
	// mayHaveRun is set once an attempt has ended without telling whether the call took effect.
	mayHaveRun bool
	// isNew is set if the call asks for a promise for transactions that were never sent before.
	isNew bool
	// alsoForGood has the reasons that rule out every copy of this call, beside those that do so for any.
	alsoForGood []Reason
	// isTurnedAway is set if err is one node's objection to the whole message, such as to its API key, or to a field that
	// its release lacks. That says nothing about the call.
	isTurnedAway bool
	// forgotten is set once a node has said that it no longer knows the answer.
	forgotten error
	// rejection is why the latest receipt or network that a node sent was rejected.
	rejection error
	// request is set if the call asks for a promise.
	request *Request
	// ruledOut holds the nodes that would only answer the same again: that they lack the history, with an invalid receipt, or by
	// turning the message away.
	ruledOut []string
}

// isAnswered reports whether the latest attempt got a result or a refusal, which shows that the node works.
func (c *rpcCall) isAnswered() bool {
	refusal, ok := errors.AsType[*Error](c.err)
	return c.err == nil || (ok && refusal.Reason != "" && !c.isTurnedAway)
}

// mayDoBetterElsewhere reports whether the latest attempt failed because of its node, and not because it was refused.
func (c *rpcCall) mayDoBetterElsewhere() bool {
	isDown := errors.Is(c.err, ErrUnavailable) || errors.Is(c.err, ErrOutcomeUnknown)
	return !c.isAnswered() || isDown || isForgotten(c.err)
}

// isRefusedForGood reports whether the latest attempt's refusal rules out the copies that nodes may still hold. Whether a
// request's nonce that is too low stays so is for Client.explainSpentNonce to find out.
func (c *rpcCall) isRefusedForGood() bool { return rulesOutCopies(c.err, c.alsoForGood...) }

// decodeInto returns an accept function that sets the variable to which result points, unless result is nil.
func decodeInto(result any) func(json.RawMessage) error {
	return func(text json.RawMessage) error {
		if result == nil {
			return nil
		}
		if string(text) == "null" {
			return errors.New("the result is null")
		}
		reflect.ValueOf(result).Elem().SetZero() // An earlier attempt may have decoded a part of a bad answer.
		return json.Unmarshal(text, result)
	}
}

// read calls a method of the record that changes nothing, so that its outcome is never unknown.
func (e *endpoints) read(ctx context.Context, result any, name string, params ...any) error {
	return e.call(ctx, method{name: name, ifUnanswered: ErrUnavailable, limits: []limit{readLimit}}, result, params...)
}

// write calls a method that may have taken effect even if the call fails.
func (e *endpoints) write(ctx context.Context, result any, name string, params ...any) error {
	return e.call(ctx, method{name: name, ifUnanswered: ErrOutcomeUnknown, limits: []limit{readLimit}}, result, params...)
}

func (e *endpoints) call(ctx context.Context, m method, result any, params ...any) error {
	return e.callOne(ctx, m, decodeInto(result), params...)
}

func (e *endpoints) callOne(ctx context.Context, m method, accept func(json.RawMessage) error, params ...any) error {
	c := &rpcCall{params: params, accept: accept}
	e.callAll(ctx, m, []*rpcCall{c})
	return c.err
}

// callAll tries one node after another until each call has a result or a conclusive error, or callTimeout has passed.
func (e *endpoints) callAll(ctx context.Context, m method, pending []*rpcCall) {
	if e.malformed != nil {
		for _, c := range pending {
			c.err = e.malformed
		}
		return
	}
	retrying, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	turn := e.newTurn(m)
	turn.take(retrying)
	defer turn.leave()
	isRetry := false
	backoff := rpcclient.Backoff{AfterAttempt: m.retryPause, AfterRound: roundBackoff, MaxAfterRound: refusedBackoff}
	e.pool.MoveIfDue()
	e.pool.Retry(retrying, backoff, func(node string) rpcclient.Attempt {
		if turn.take(retrying); isRetry && retrying.Err() != nil { // The last attempt may have given up the turn.
			return rpcclient.Inconclusive
		}
		e.attempt(ctx, m, node, pending, isRetry, turn)
		if ctx.Err() != nil {
			cancel() // The end of ctx may reach the attempt first, and the pool would take that for the node's failure.
		}
		isRetry = true
		nodeWorks := slices.ContainsFunc(pending, (*rpcCall).isAnswered)
		pending = e.dropHopeless(m, m.toSendAgain(pending), node)
		switch {
		case len(pending) == 0:
			return rpcclient.Done
		case !slices.ContainsFunc(pending, (*rpcCall).mayDoBetterElsewhere):
			turn.leave()
			rpcclient.Sleep(retrying, refusedBackoff)
			return rpcclient.Inconclusive
		case nodeWorks:
			return rpcclient.Inconclusive
		}
		return rpcclient.Failed
	})
	for _, c := range pending {
		m.giveUp(c, retrying.Err())
	}
}

// codeOfExpired is the JSON-RPC code that a gateway gives with ErrExpired.
const codeOfExpired = -32003

// toSendAgain returns the calls whose latest attempt was not conclusive, in their order.
func (m method) toSendAgain(calls []*rpcCall) (again []*rpcCall) {
	for _, c := range calls {
		refusal, answered := errors.AsType[*Error](c.err)
		switch {
		case c.err == nil, answered && refusal.Receipt != nil, errors.Is(c.err, ErrExpired) && c.isRefusedForGood():
			continue
		case answered && refusal.LimitsPassed && c.isNew && !c.mayHaveRun: // It cannot have had a promise.
			c.err = &Error{Code: codeOfExpired, Reason: ErrExpired, Message: "expired: the request's limits have passed"}
			continue
		case answered && refusal.LimitsPassed && refusal.Reason == ErrPruned && slices.Contains(c.alsoForGood, ErrExpired):
			continue
		case neverSent(c.err), c.isTurnedAway, errors.Is(c.err, ErrUnavailable), isForgotten(c.err):
			// This attempt has certainly had no effect, and another node may do better.
		case !answered, refusal.Reason == "", errors.Is(c.err, ErrOutcomeUnknown):
			// An error without a reason comes from a failing node, or from a proxy.
			c.mayHaveRun = true
		case c.mayHaveRun && m.ifUnanswered == ErrOutcomeUnknown && !c.isRefusedForGood():
			// The cause of the refusal may pass before the earlier attempt arrives.
		case len(again) > 0:
			// The refusal may be due to the gap in the nonces that an earlier, unfinished call has left.
		default:
			continue
		}
		again = append(again, c)
	}
	return again
}

// dropHopeless ends the calls for which every node is ruled out, now that node has answered, and returns the others.
func (e *endpoints) dropHopeless(m method, calls []*rpcCall, node string) (rest []*rpcCall) {
	for _, c := range calls {
		pruned := isForgotten(c.err)
		if pruned {
			c.forgotten = c.err
		}
		wouldRepeat := pruned || c.isTurnedAway || errors.Is(c.err, promise.ErrInvalidReceipt)
		if wouldRepeat && !slices.Contains(c.ruledOut, node) {
			c.ruledOut = append(c.ruledOut, node)
		}
		mayHaveWritten := c.mayHaveRun && m.ifUnanswered == ErrOutcomeUnknown
		keepsError := (pruned || c.isTurnedAway) && !mayHaveWritten
		if slices.ContainsFunc(e.urls(), func(url string) bool { return !slices.Contains(c.ruledOut, url) }) {
			rest = append(rest, c)
		} else if !keepsError {
			m.giveUp(c, errors.New("every node was asked"))
		}
	}
	return rest
}

// giveUp sets the error of a call that got no conclusive answer.
func (m method) giveUp(c *rpcCall, why error) {
	if m.isRelayed && c.forgotten != nil {
		c.err = c.forgotten
		return
	}
	reason := ErrUnavailable
	if c.mayHaveRun {
		reason = m.ifUnanswered
	}
	// The last error is quoted and not wrapped, so that errors.Is finds only one Reason.
	last := errors.New("no attempt")
	if c.rejection != nil {
		last = c.rejection
	} else if c.err != nil {
		last = errors.New(c.err.Error())
	}
	c.err = fmt.Errorf("%w: gave up on %s (%w) after: %w", reason, m.name, why, last)
}

// attempt sends the calls to one node as one JSON-RPC batch, and sets the result or the error of each call.
func (m method) attempt(ctx context.Context, node string, calls []*rpcCall, transport rpcclient.Transport) {
	params := make([][]any, len(calls))
	for i, c := range calls {
		params[i] = c.params
	}
	answers, err := transport.Batch(ctx, rpcclient.Join(node, m.path), m.name, params)
	for i, c := range calls {
		switch {
		case err != nil:
			c.err = publicError(err)
		case answers[i].Error != nil:
			c.err = publicError(answers[i].Error)
		default:
			c.err = c.accept(answers[i].Result)
		}
		c.isTurnedAway = err != nil && isWrongRequest(c.err) || isOfOlderRelease(c.err)
		if objection, _ := errors.AsType[*Error](c.err); c.isTurnedAway {
			objection.TurnedAway = true
		}
		if errors.Is(c.err, promise.ErrInvalidReceipt) || errors.Is(c.err, ErrNetworkReplaced) {
			c.rejection = c.err
		}
	}
}

// untilSilence returns a transport that gives up once the node has been silent for attemptTimeout. Only a retry allows
// for a slow link as well, so that a large call leaves a dead node as soon as a small one does. That allowance can be
// minutes, so it lasts only while the node answers probes.
func untilSilence(isRetry bool) rpcclient.Transport {
	return func(request *http.Request) ([]byte, string, error) {
		ctx, cancel := context.WithCancelCause(request.Context())
		defer cancel(nil)
		leave := func() { cancel(errSilent) }
		var allowance time.Duration
		if isRetry {
			allowance = time.Duration(request.ContentLength) * time.Second / slowUploadRate
		}
		uploading, uploaded := context.WithCancel(ctx)
		defer uploaded()
		if allowance > probeTimeout {
			go probe(uploading, request.URL.String(), leave)
		}
		silence := time.AfterFunc(attemptTimeout+allowance, leave)
		defer silence.Stop()
		defer deferWhileWaiting(ctx, silence)()
		// On a distant link, connecting takes much of the time, and shows that the node is not silent.
		connected := func() { silence.Reset(attemptTimeout + allowance) }
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			ConnectDone: func(string, string, error) { connected() },
			GotConn:     func(httptrace.GotConnInfo) { connected() },
		})
		return rpcclient.Watched(func() {
			uploaded()
			silence.Reset(attemptTimeout)
		})(request.WithContext(ctx))
	}
}

// probe sends a node empty requests until ctx ends, and calls onSilence if one takes too long.
func probe(ctx context.Context, node string, onSilence func()) {
	for timeout := probeTimeout; ctx.Err() == nil; timeout = queuedProbeTimeout {
		silence := time.AfterFunc(timeout, onSilence)
		rpcclient.Probe(ctx, node) // The upload notices a failure by itself.
		silence.Stop()
		rpcclient.Sleep(ctx, attemptTimeout)
	}
}

// publicError converts an error that a server sent into an *Error, and returns any other error unchanged.
func publicError(err error) error {
	e, ok := errors.AsType[*rpcclient.Error](err)
	if !ok {
		return err
	}
	revertData, _ := hexutil.Decode(e.Data.RevertData) // Most errors have none.
	return &Error{
		Code:          e.Code,
		Message:       e.Message,
		Reason:        Reason(e.Data.Reason),
		ChainID:       uint64(e.Data.ChainID),
		ExpectedNonce: uint64(e.Data.ExpectedNonce),
		NonceUnknown:  e.Data.NonceUnknown,
		MinGasPrice:   uint64(e.Data.MinGasPrice),
		LimitsPassed:  e.Data.LimitsPassed,
		Leg:           int(e.Data.Leg),
		RevertData:    revertData,
	}
}

// isTransient reports whether err is about the present state of the service, and not about the call.
func isTransient(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown) || isBusy(err)
}

// isForgotten reports whether a node lacks the history that a call needs. That proves nothing about what the history held.
func isForgotten(err error) bool { return errors.Is(err, ErrPruned) || errors.Is(err, ErrLost) }

// isBusy reports whether err is a refusal because of a node's load or its rate limit.
func isBusy(err error) bool { return errors.Is(err, ErrOverloaded) || errors.Is(err, ErrRateLimited) }

// isWrongRequest reports whether err objects to the call itself, so that it is no use to repeat the call now.
func isWrongRequest(err error) bool {
	reason, _ := errors.AsType[Reason](err)
	return slices.Contains([]Reason{
		ErrMalformed, ErrBadSignature, ErrUnknownChain, ErrTooLarge, ErrFeeTooLow, ErrGasTooLow, ErrUnsupported,
	}, reason)
}

// neverSent reports whether err is a failure to connect, after which the node cannot have received the call.
func neverSent(err error) bool {
	e, ok := errors.AsType[*net.OpError](err)
	return ok && (e.Op == "dial" || e.Op == "proxyconnect")
}
