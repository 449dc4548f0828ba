package location

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// NewRawBlock returns a block as the API and a location show it. config may be nil, and loses its tokens.
func NewRawBlock(entry *block.Entry, proof, body []byte, config *wire.Config) (raw *pollardv1.RawBlock, err error) {
	raw = &pollardv1.RawBlock{Entry: entry.AppendEncoding(nil), Proof: proof, Body: body}
	if config != nil {
		// A repair depends on equal blocks having equal encodings, and the configuration has a map.
		raw.Config, err = proto.MarshalOptions{Deterministic: true}.Marshal(chain.RemoveTokens(config))
	}
	return raw, err
}

// DecodeRecord returns the part of a block that the orderers keep.
func DecodeRecord(raw *pollardv1.RawBlock) (*wire.ChainRecord, error) {
	record := &wire.ChainRecord{Entry: raw.GetEntry(), Proof: raw.GetProof()}
	if len(raw.GetConfig()) == 0 {
		return record, nil
	}
	record.Config = new(wire.Config)
	return record, proto.Unmarshal(raw.GetConfig(), record.Config)
}

// DecodedBlock is a block whose body matches its header.
type DecodedBlock struct {
	Record *wire.ChainRecord
	Entry  block.Entry
	Body   *block.Body
	outbox block.Outbox
}

// DecodeBlock does the part of a replay that needs no state. The result's Body is in the memory of decoder.
func DecodeBlock(raw *pollardv1.RawBlock, shardCount int, decoder *block.BodyDecoder) (decoded DecodedBlock, err error) {
	if decoded.Record, err = DecodeRecord(raw); err != nil {
		return decoded, err
	}
	if decoded.Entry, err = block.DecodeEntry(raw.GetEntry()); err != nil {
		return decoded, err
	}
	if hash := block.HashBody(raw.GetBody()); hash != decoded.Entry.Header.BodyHash {
		return decoded, fmt.Errorf("the body has hash %s, which does not match its header", hash)
	}
	if decoded.Body, err = decoder.Decode(raw.GetBody()); err == nil {
		decoded.outbox, err = state.BuildOutbox(decoded.Body, shardCount)
	}
	return decoded, err
}

// Replay checks the block as the successor of the orderers' state, and applies it.
func (b *DecodedBlock) Replay(chainState *chain.State) error {
	if config := b.Record.GetConfig(); config != nil {
		chainState.Config = config
	}
	if b.Body.Substitute != nil {
		return chainState.ReplaySubstitute(&b.Entry, b.Body, b.outbox)
	}
	return chainState.ReplayBlock(&b.Entry, b.outbox)
}
