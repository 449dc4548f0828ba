// Package history checks a running cluster from outside. A Workload calls the public API through the
// generated client, which never retries, and records every request and response. Check compares that Record
// with the ledger's guarantees, using a model that shares no code with the ledger.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
)

const recordFormatVersion = 1

// Record is everything that the clients of one Workload sent and received.
type Record struct {
	FormatVersion int
	StartedAt     time.Time
	ShardCount    uint64
	Supply        uint64
	// Accounts have openingBalance each at OpeningHeight, and no other client uses them.
	Accounts []uint64
	// AssetAccounts are those of Accounts that have secondAsset. The others have the asset with the code GenesisAsset.
	AssetAccounts []uint64 `json:",omitzero"`
	GenesisAsset  string   `json:",omitzero"`
	// Pairs are those of Accounts that pay only each other. Porcupine checks their history.
	Pairs [][2]uint64
	// CappedAccount is the one of Accounts that has a maximum balance, or 0 before cluster version 5.
	CappedAccount uint64
	OpeningHeight uint64
	// ClosingHeight is the height of a transfer that was sent after all other submissions had ended.
	ClosingHeight uint64
	// SealTime, unless 0, precedes a seal of the chain. ClosingHeight is then the chain's last one.
	SealTime time.Duration `json:",omitzero"`
	// OpeningVersion is the cluster version at the start.
	OpeningVersion uint32
	// HasRelease5Nodes is for a test of upgrades to set. Such a node can report an ended ID as pending, and show a closure early.
	HasRelease5Nodes bool `json:",omitzero"`
	// IsComplete is set once Workload.Finish has read the reference history.
	IsComplete bool
	// Calls is ordered by End.
	Calls []*Call
}

// Call is one request with its response. Each response of a stream is a Call of its own.
type Call struct {
	// Node is an index of Config.Endpoints.
	Node int
	// Start and End are monotonic times since Record.StartedAt.
	Start, End        time.Duration
	Request, Response Message `json:",omitzero"`
	ErrorCode, Error  string  `json:",omitzero"`
	// PreviousBatchID is that of the batch before this one on its stream, or 0.
	PreviousBatchID uint64 `json:",omitzero"`
	// BalanceSum replaces the accounts of a complete export.
	BalanceSum uint64 `json:",omitzero"`
	// IsReference marks the blocks, the feed and the FindHeight that were read after the cluster had healed.
	IsReference bool `json:",omitzero"`
}

func (c *Call) String() string {
	return fmt.Sprintf("%s to endpoint %d from %.3fs to %.3fs", proto.MessageName(c.Request.Message).Name(), c.Node, c.Start.Seconds(), c.End.Seconds())
}

// Message is a protobuf message whose JSON form includes its type.
type Message struct{ proto.Message }

// MarshalJSON implements json.Marshaler.
func (m Message) MarshalJSON() ([]byte, error) {
	wrapped, err := anypb.New(m.Message)
	if err != nil {
		return nil, err
	}
	return protojson.Marshal(wrapped)
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Message) UnmarshalJSON(data []byte) (err error) {
	var wrapped anypb.Any
	if err = protojson.Unmarshal(data, &wrapped); err == nil {
		m.Message, err = wrapped.UnmarshalNew()
	}
	return err
}

// Save writes the record as gzip-compressed JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close())
}

// LoadRecord reads a file that Save wrote.
func LoadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("record %s: %w", path, err)
	}
	var record Record
	if err := json.NewDecoder(decompressor).Decode(&record); err != nil {
		return nil, fmt.Errorf("record %s: %w", path, err)
	}
	if record.FormatVersion != recordFormatVersion {
		return nil, fmt.Errorf("record %s has format version %d, expected %d", path, record.FormatVersion, recordFormatVersion)
	}
	return &record, nil
}

// selectResponses yields the successful calls whose response has the given type.
func selectResponses[Response proto.Message](record *Record) iter.Seq2[*Call, Response] {
	return func(yield func(*Call, Response) bool) {
		for _, call := range record.Calls {
			if response, ok := call.Response.Message.(Response); ok && !yield(call, response) {
				return
			}
		}
	}
}
