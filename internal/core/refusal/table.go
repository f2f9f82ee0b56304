package refusal

//go:generate go test -run TestTheGeneratedListsAreCurrent -rewrite

// A Kind groups the reasons that call for the same kind of remedy.
type Kind uint8

// These are the kinds.
const (
	WrongRequest Kind = iota + 1 // the request will be refused again
	WrongState                   // the request does not fit the present state of the network
	NoCapacity                   // admission works, and has no space or collateral left for the request
	Busy                         // a node sheds load
	NoAnswer                     // a node that the call needs has not answered
	Forgotten                    // the call reads history that is gone
)

// codes has the JSON-RPC error code of each kind.
var codes = [...]int{
	WrongRequest: -32602, WrongState: -32003, NoCapacity: -32003, Busy: -32005, NoAnswer: -32002, Forgotten: -32001,
}

// reasons is the one table from which every list of the reasons is made. The advice ends an error's message, and the
// meaning is Markdown for docs/api.md.
var reasons = [Count]struct {
	name            string
	kind            Kind
	advice, meaning string
}{
	None: {name: "none"},
	Malformed: {
		"malformed", WrongRequest,
		"correct the request and send it again",
		"The parameters or a transaction cannot be decoded, contradict themselves, or have an unknown field.",
	},
	BadSignature: {
		"bad_signature", WrongRequest,
		"sign the transaction again, with a low s",
		"A transaction's signature is invalid, or has a high s.",
	},
	UnknownChain: {
		"unknown_chain", WrongRequest,
		"use a chain id that keelhaul_network lists",
		"A transaction's chain ID is not one of the network's, or its chain has been removed.",
	},
	TooLarge: {
		"too_large", WrongRequest,
		"send at most 16 transactions, each within 128 KiB and 2^24 gas, with at most 48 KiB of init code",
		"The request, a transaction or its gas limit exceeds [a fixed limit](#requests).",
	},
	FeeTooLow: {
		"fee_too_low", WrongRequest,
		"offer at least the chain's base fee",
		"`maxFeePerGas` is below the base fee, so the transaction can never be admitted.",
	},
	GasTooLow: {
		"gas_too_low", WrongRequest,
		"raise the gas limit to what eth_estimateGas returns",
		"The gas limit is below [what the transaction needs](#requests).",
	},
	InvalidReceipt: {
		"invalid_receipt", WrongRequest,
		"send the receipt exactly as this network's gateway returned it",
		"A receipt in a claim or a conflict does not verify, or its signer is not registered for its deadline.",
	},
	ClaimExpired: {
		"claim_expired", WrongRequest,
		"after its claim window, a receipt counts only if it is broken, its blocks are kept and its key is in use",
		"The receipt's claim window has closed, and no [late claim](record.md#late-claims) is owed or possible. The message says which.",
	},
	NoConflict: {
		"no_conflict", WrongRequest,
		"send two receipts that give one position or sequence number to different promises",
		"The two receipts do not give one position or one sequence number to different promises.",
	},
	NonceTooLow: {
		"nonce_too_low", WrongState,
		"that nonce is spent or promised, or an earlier leg of the request has it; if you sent this transaction before, look it up on its chain, since it may have the nonce itself; a new transaction needs expectedNonce, or else the pending nonce",
		"The nonce is spent or promised, or an earlier leg of the request has it. A nonce that a final block has used gets this reason even if others apply, such as `chain_lagging`. The error has `data.chainId` and, unless the nodes that know it are away, `data.expectedNonce`.",
	},
	NonceTooHigh: {
		"nonce_too_high", WrongState,
		"send the transaction with expectedNonce first",
		"The nonce leaves a gap. The error has `data.chainId` and `data.expectedNonce`, which is the nonce for the sender's first leg on that chain.",
	},
	InsufficientFunds: {
		"insufficient_funds", WrongState,
		"the sender's pending balance, which counts its open promises, does not cover gas * maxFeePerGas + value; send less",
		"The sender's [pending balance](#pending) does not cover the transaction.",
	},
	BlockFull: {
		"block_full", NoCapacity,
		"no acceptable block has room; accept later blocks, or try again in a slot",
		"No acceptable block has room.",
	},
	AccountBusy: {
		"account_busy", NoCapacity,
		"the recipient has used its share of the block; try again in a slot",
		"The busy account is the **recipient**: the transaction would take it over its share of the block.",
	},
	SenderRecovering: {
		"sender_recovering", WrongState,
		"an earlier transaction of the sender may have missed its block; wait a slot or two, then go on from the chain's nonce",
		"An earlier transaction of the sender may have missed its block, so the sender's next nonce is not known yet. Wait a slot or two.",
	},
	ChainLagging: {
		"chain_lagging", WrongState,
		"the chain is behind or paused; try again when keelhaul_slots shows it accepting",
		"A leg's chain is down, behind or paused, or [gets no promises](architecture.md#from-the-receipt-to-the-verdict) for another reason.",
	},
	CollateralExhausted: {
		"collateral_exhausted", NoCapacity,
		"all of the escrow backs open promises; try again in a slot",
		"The escrow cannot cover the least penalty that the request accepts, on top of those of all open promises.",
	},
	ExposureLimit: {
		"exposure_limit", NoCapacity,
		"the penalty is more than the chain or the beneficiary may have open now; leave out acceptLowerPenalty: false or pay a lower fee, keep minPenalty within maxPenalty of keelhaul_slots, or try again later",
		"The least penalty that the request accepts is not [on sale](#the-penalties-on-sale) on one of the chains, or would take the beneficiary over its own limit.",
	},
	PenaltyTooLow: {
		"penalty_too_low", WrongState,
		"the cover would be below penalty or minPenalty; ask for less, or pay a higher fee if that is within maxPenalty",
		"The fees buy less than the request's `minPenalty`, or its `penalty` if it has only that. No fee buys more than `maxPenalty`.",
	},
	RateLimited: {
		"rate_limited", Busy,
		"slow down and try again",
		"The IP address, the API key or the transaction's sender has exceeded its rate.",
	},
	Overloaded: {
		"overloaded", Busy,
		"try again shortly, or at another gateway",
		"The node has no capacity for this call now, or the book has no room for it to wait.",
	},
	Unavailable: {
		"unavailable", NoAnswer,
		"this call had no effect, but a transaction that was sent earlier may still land; repeat the same call shortly",
		"A node that the call needs is missing or not ready, the leader has had no status from settlement for 15 s, or the rules in force are older than release 5's. This attempt was not admitted. From a read, it says nothing of any transaction.",
	},
	OutcomeUnknown: {
		"outcome_unknown", NoAnswer,
		"send the same request again, to any gateway",
		"The request may or may not have a promise. Send the same request again, to any gateway.",
	},
	Pruned: {
		"pruned", Forgotten,
		"this node no longer holds that history; replay it from an archive",
		"The call reads history that the node no longer holds. A request for a [removed chain](rollups.md#leave) was not admitted now, but may have been before.",
	},
	Lost: {
		"lost", Forgotten,
		"this node and every member lack that history; ask an oracle or an archive, or the operator for a backup",
		"The call reads a block that the node has not pruned, and that neither it nor any member has intact. That changes only if a disk is put back.",
	},
	Underpriced: {
		"underpriced", NoCapacity,
		"block space is in demand; sign again at minGasPrice or more, or try again in a slot",
		"The transaction offers the base fee or more, but demand has raised [the price](#the-price-of-block-space) above its offer. The error has `data.chainId` and `data.minGasPrice`.",
	},
	Unsupported: {
		"unsupported", WrongRequest,
		"this chain runs no contracts; send a transaction that has a recipient",
		"The call needs an [EVM](evm.md), such as to create a contract, has a sender with code, pays the [deposit vault](operating.md#collateral) " +
			"unannounced, or pays [an address that nobody has](money.md#the-sum-of-all-ether).",
	},
	AlreadyKnown: {
		"already_known", WrongState,
		"an earlier call sent this transaction, and it counts once; wait for its receipt, and give a further payment the next nonce",
		"At `/chain/NAME`: an earlier call sent this transaction, and it is promised or in a block. It is executed once. " +
			"A repeated [payout](money.md#payouts) gets this too.",
	},
	AccountLimit: {
		"account_limit", WrongState,
		"the network has no room for new addresses; use ones that have sent or received on this chain, or ask the operator",
		"The sender, or a recipient of value, is new to the chain, and the network has [as many accounts as it can hold](alerts.md#manyaccounts). " +
			"If a higher price would be admitted, the error has `data.chainId` and `data.minGasPrice`.",
	},
	PromiseBroken: {
		"promise_broken", WrongState,
		"the transaction missed its promised block, and will not land unless it is sent again; the penalty is paid",
		"The transaction missed its promised block, and has no newer promise. `keelhaul_promise` gives it only in place of `expired`, or of a delivery, if every leg has missed.",
	},
	Expired: {
		"expired", WrongState,
		"no copy of the request has been or will be admitted with these limits; ask again with later ones, or give the nonce to another transaction",
		"`expiresAtMs` has passed, or the cut-off of a block that `blocks` names as `max`. This is [final](#blocks-and-expiry).",
	},
	TooEarly: {
		"too_early", WrongState,
		"the first acceptable block is too far ahead to wait for; send the request at most 8 s, or four of the network's slots, before that block opens",
		"A block that `blocks` names as `min` is too far ahead to [wait](#requests-that-wait) for.",
	},
	BundleRequired: {
		"bundle_required", WrongState,
		"send the whole bundle, in its order and with the terms that it was signed for",
		"A transaction is [bound](#bound-bundles) to other legs or other terms than the request has.",
	},
	NoSplit: {
		"no_split", WrongState,
		"the record shows no split to pay for; report a bound transaction once its block is final",
		"The record does not show that the transaction was [included without its bundle](record.md#splits), or not yet.",
	},
	WouldRevert: {
		"would_revert", WrongState,
		"nothing was promised or paid; change the transactions, or send them again once the state has changed",
		"With [`mustSucceed`](integrating.md#must-succeed): a leg fails on the promised state. The error has its index as `data.leg`, and " +
			"what its contract returns as `data.revertData`.",
	},
	Contended: {
		"contended", WrongState,
		"other legs kept coming between the trial and the promise; nothing was promised or paid, so send the request again",
		"With [`mustSucceed`](integrating.md#must-succeed): the legs succeeded in each trial, but each was outdated before the promise.",
	},
	UnauthorizedBeneficiary: {
		"unauthorized_beneficiary", WrongState,
		"the first leg's sender has not authorized this beneficiary; bind that leg to the bundle and its terms",
		"`beneficiary` is not the first leg's sender, and that leg is not [bound](#bound-bundles).",
	},
}
