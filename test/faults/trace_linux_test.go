package faults

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// stage is a kind of message that carries a block between processes.
type stage string

const (
	stageBody     stage = "body"
	stageProof    stage = "proof"
	stageProposal stage = "proposal"
	stageEntry    stage = "ordered entry"
)

type blockStage struct {
	stage         stage
	shard         uint32
	epoch, number uint64
}

// newMarkerStage names the block of a pending receipt.
func newMarkerStage(stage stage, marker *api.Receipt) blockStage {
	return blockStage{stage, marker.Shard, marker.Epoch, marker.Number}
}

func newHeaderStage(stage stage, header block.Header) blockStage {
	return blockStage{stage, uint32(header.Shard), uint64(header.Epoch), uint64(header.Number)}
}

var tracedMessages = func() map[uint32]proto.Message {
	messages := map[uint32]proto.Message{}
	for _, message := range []proto.Message{&wire.BlockBody{}, &wire.ProofJob{}, &wire.ProofResult{}, &wire.ProofAdoptionReply{}, &wire.Proposal{}, &wire.StreamUpdate{}} {
		messages[crc32.ChecksumIEEE([]byte(proto.MessageName(message)))] = message
	}
	return messages
}()

// blockTrace follows blocks through the proxies, so that a scenario acts at a step of the protocol and not after a delay.
type blockTrace struct {
	mutex sync.Mutex
	// receivers has a key once a proxy has read such a message, and an element for each delivery.
	receivers map[blockStage][]string
	// jobs has the blocks of each proof job.
	jobs     map[uint64][]blockStage
	triggers map[blockStage]func()
}

func newBlockTrace() *blockTrace {
	return &blockTrace{receivers: map[blockStage][]string{}, jobs: map[uint64][]blockStage{}, triggers: map[blockStage]func(){}}
}

// listReceivers returns the processes to which a block has been delivered.
func (t *blockTrace) listReceivers(key blockStage) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.receivers[key])
}

// setTrigger calls action before the first message with key is forwarded. It returns false if that has already happened.
func (t *blockTrace) setTrigger(key blockStage, action func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.triggers[key] = action
	_, isSeen := t.receivers[key]
	return !isSeen
}

// readFrames returns the blocks in the complete frames of data, and the other bytes. Package transport defines the format.
func (t *blockTrace) readFrames(data []byte) (keys []blockStage, rest []byte) {
	const headerBytes = 8
	for len(data) >= headerBytes {
		end := headerBytes + int(binary.LittleEndian.Uint32(data))
		if len(data) < end {
			break
		}
		if message := proto.Clone(tracedMessages[binary.LittleEndian.Uint32(data[4:])]); message != nil && proto.Unmarshal(data[headerBytes:end], message) == nil {
			keys = append(keys, t.recordMessage(message)...)
		}
		data = data[end:]
	}
	return keys, data
}

func (t *blockTrace) recordMessage(message proto.Message) []blockStage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keys := t.listBlocks(message)
	for _, key := range keys {
		if _, isSeen := t.receivers[key]; !isSeen {
			t.receivers[key] = nil
			if t.triggers[key] != nil {
				t.triggers[key]()
			}
		}
	}
	return keys
}

func (t *blockTrace) recordDelivery(receiver string, keys []blockStage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		t.receivers[key] = append(t.receivers[key], receiver)
	}
}

func (t *blockTrace) listBlocks(message proto.Message) (keys []blockStage) {
	switch message := message.(type) {
	case *wire.BlockBody:
		keys = append(keys, newHeaderStage(stageBody, decodeHeader(message.Header)))
	case *wire.ProofJob:
		for _, proven := range message.Blocks {
			t.jobs[message.Id] = append(t.jobs[message.Id], newHeaderStage(stageProof, decodeHeader(proven.Header)))
		}
	case *wire.ProofResult:
		if message.GetProof() != nil {
			keys = t.jobs[message.JobId]
		}
	case *wire.ProofAdoptionReply:
		for _, job := range message.EndedJobs {
			keys = append(keys, t.jobs[job.Id]...)
		}
	case *wire.Proposal:
		if run, err := block.DecodeRun(message.Command.GetRun()); err == nil {
			for _, proposed := range run.Blocks {
				keys = append(keys, newHeaderStage(stageProposal, proposed.Header))
			}
		}
	case *wire.StreamUpdate:
		for _, entry := range message.Entries {
			for _, encoded := range entry.Events {
				if event, err := chain.DecodeEvent(encoded); err == nil && event.Block != nil {
					keys = append(keys, newHeaderStage(stageEntry, event.Block.Entry.Header))
				}
			}
		}
	}
	return keys
}

func decodeHeader(encoded []byte) (header block.Header) {
	header.Decode(codec.NewReader(encoded))
	return header
}
