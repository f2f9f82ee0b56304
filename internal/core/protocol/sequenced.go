package protocol

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// releaseRoutes lists the messages by which a follower learns which promises it may show to readers.
var releaseRoutes = []Route{
	{248, WantReleases{}, sequencer, sequencer},
	{249, Released{}, sequencer, sequencer},
	{171, Signatures{}, sequencer, sequencer},
}

// WantReleases goes regularly from a follower that has readers to the leader. The leader answers with its latest
// Released, and sends each new one for a while.
type WantReleases struct{}

// Released says that the chains have the legs of all promises up to a decided entry, or are failing.
type Released struct {
	Through Decided `pb:"1"`
}

// SequencedTransfer takes signed promises from any sequencer to a gateway. Its argument is a WantSequenced, and it is a
// stream of Sequenced.
const SequencedTransfer = "sequenced"

// WantSequenced asks for the batches that hold a range of promises.
type WantSequenced struct {
	From promise.Sequence `pb:"1"` // 0 stands for the next promise to be released
	End  promise.Sequence `pb:"2"` // the first promise that is not wanted; with 0, the transfer has no end
	// TxHash, unless it is zero, selects the batches whose statements contain it. Such a search leaves out the promises
	// from before the last override.
	TxHash common.Hash `pb:"3"`
	// Sender, unless it is zero, makes a search of a WantReceipts select that address's promises which have no verdict. The sequencer
	// waits a moment for the verdicts up to the settlement block Height.
	Sender common.Address `pb:"670"`
	Height uint64         `pb:"671"`
	// Renews asks only for FoundReceipt.Kept, with a new signature of the sender's own key.
	Renews bool `pb:"410"`
	// Client stands for the gateway's client that has caused a search. A sequencer divides its time equally among those.
	Client uint64 `pb:"673"`
}

// Sequenced holds the wanted batches since the message before. There is one for each Released, if need be with no batch,
// so silence means that the sender is behind or has no leader.
type Sequenced struct {
	Batches  []SequencedBatch `pb:"1"`
	Next     promise.Sequence `pb:"2"`   // where the next message goes on
	IsPruned bool             `pb:"3"`   // the sender no longer has promise Next, and ends the transfer
	Basis    Basis            `pb:"164"` // covers the batches
}

// A SequencedBatch is all that the receipts of a batch can be built from.
type SequencedBatch struct {
	Batch      promise.Batch     `pb:"1"`
	Signature  promise.Signature `pb:"2"`
	Statements []byte            `pb:"3"` // one wire.AppendStatement for each promise
}

// A KeptSignature is what the receipts of a batch need besides its promises, which the record has. Sequencers store its
// fields in this order.
type KeptSignature struct {
	First     promise.Sequence  `pb:"1"`
	Epoch     promise.Epoch     `pb:"2"`
	Count     uint32            `pb:"3"`
	RootStart [8]byte           `pb:"4"` // the first bytes of the batch's root
	Signature promise.Signature `pb:"5"`
}

// Signatures goes from a leader to the other sequencers, so that its receipts can be fetched again without it.
type Signatures struct {
	Kept []KeptSignature `pb:"1"`
}

// ReceiptsTransfer answers many look-ups of a gateway at once. Its argument is a WantReceipts, and it has one FoundReceipt for
// each search. The searches of one Client are answered in their order.
const ReceiptsTransfer = "receipts"

// MaxSearches is the most searches in a WantReceipts.
const MaxSearches = 512

// WantReceipts lists searches, each with an End, and a TxHash or a Sender.
type WantReceipts struct {
	Searches []WantSequenced `pb:"1"`
}

// A FoundReceipt answers one search. With neither IsSearched nor IsPruned, the sender is behind or has no leader.
type FoundReceipt struct {
	IsSearched bool             `pb:"1"`
	IsPruned   bool             `pb:"2"`
	Batches    []SequencedBatch `pb:"3"`
	// Kept may come in place of a search for a single promise.
	Kept  *KeptSignature `pb:"4"`
	Basis Basis          `pb:"164"` // covers the batches

	// Signers come with Kept. They are the active ones, as far as the sender knows.
	Signers []common.Address `pb:"410"`

	// A search for a Sender has selected the promises Open in Batches, up to Next. A promise from before LostUntilMs may be lost.
	// IsPruned then means that the sequencer does not know them all.
	Open        []promise.Sequence `pb:"670"`
	Next        promise.Sequence   `pb:"671"`
	LostUntilMs uint64             `pb:"672"`

	// Client is that of the search. Release 6 leaves it 0, and answers all in order.
	Client uint64 `pb:"673"`
}

// RecordedTransfer takes a batch's statements from a member's record to a sequencer. Its argument is a WantRecorded, and it is one
// Recorded.
const RecordedTransfer = "recorded"

// WantRecorded names a batch.
type WantRecorded struct {
	First promise.Sequence `pb:"1"`
	Count uint32           `pb:"2"`
}

// Recorded has one wire.AppendStatement for each promise of a batch.
type Recorded struct {
	Statements []byte `pb:"1"`
}
