package location

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Origin is a chain's state at height 0.
type Origin struct {
	// Genesis is an encoded wire.Genesis without Config.
	Genesis []byte
	// OpeningStates names one object per shard if the opening balances were imported.
	OpeningStates []string
	// References names the parts of the table of imported references, if the cluster has one.
	References []string `json:",omitempty"`
}

// OriginSource supplies an Origin. Its functions block, and are called only for imported opening balances.
type OriginSource struct {
	Genesis *wire.Genesis
	// LoadState returns a shard's state at height 0.
	LoadState func(block.ShardID) (*state.State, error)
	// ReadReferences, if not nil, returns a part of the table of references, and nothing after the last one.
	ReadReferences func(part int) ([]byte, error)
}

// write stores the origin's objects, and returns the name of the Origin. That keeps the references of head if s has none.
func (s *OriginSource) write(ctx context.Context, head *Head) (_ string, err error) {
	var origin Origin
	objects := head.objects
	if origin.Genesis, err = evidence.EncodeGenesis(s.Genesis); err != nil {
		return "", err
	}
	if s.Genesis.GetUniformBalance() == 0 {
		if origin.OpeningStates, err = writeParts(ctx, objects, "genesis/", s.encodeState); err != nil {
			return "", err
		}
	}
	if s.Genesis.GetUniformBalance() == 0 && s.ReadReferences != nil {
		if origin.References, err = writeParts(ctx, objects, referencePartPrefix, s.ReadReferences); err != nil {
			return "", err
		}
	}
	if s.Genesis.GetUniformBalance() == 0 && len(origin.References) == 0 {
		if origin.References, err = head.listIntactOriginReferences(ctx); err != nil {
			return "", err
		}
	}
	return origin.write(ctx, objects)
}

// encodeState returns nothing after the last shard.
func (s *OriginSource) encodeState(shard int) ([]byte, error) {
	if shard == len(s.Genesis.GetShards()) {
		return nil, nil
	}
	opening, err := s.LoadState(block.ShardID(shard))
	if err == nil {
		err = checkOpeningState(s.Genesis, block.ShardID(shard), opening)
	}
	var encoded bytes.Buffer
	if err == nil {
		_, err = opening.WriteTo(&encoded)
	}
	return encoded.Bytes(), err
}

// writeParts stores each result of readPart up to the first empty one, and returns their names.
func writeParts(ctx context.Context, objects objectstore.Store, prefix string, readPart func(int) ([]byte, error)) (names []string, _ error) {
	for {
		data, err := readPart(len(names))
		if err != nil || len(data) == 0 {
			return names, err
		}
		name, err := writeObject(ctx, objects, fmt.Sprintf("%s%04d", prefix, len(names)), data)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
}

func (o *Origin) listObjects() []string { return slices.Concat(o.OpeningStates, o.References) }

func (o *Origin) write(ctx context.Context, objects objectstore.Store) (string, error) {
	return writeJSON(ctx, objects, "genesis/origin", o)
}

func (h *Head) readOrigin(ctx context.Context) (*Origin, *wire.Genesis, error) {
	origin := h.legacyOrigin
	if origin == nil {
		origin = new(Origin)
		if err := readJSON(ctx, h.objects, h.Origin, origin); err != nil {
			return nil, nil, err
		}
	}
	genesis, err := evidence.DecodeGenesis(origin.Genesis)
	if err == nil && genesis.GetUniformBalance() == 0 && len(origin.OpeningStates) != len(genesis.GetShards()) {
		err = fmt.Errorf("the backup has %d opening states, expected %d", len(origin.OpeningStates), len(genesis.GetShards()))
	}
	return origin, genesis, err
}

// ReadGenesis returns the chain's genesis, without Config.
func (h *Head) ReadGenesis(ctx context.Context) (*wire.Genesis, error) {
	_, genesis, err := h.readOrigin(ctx)
	return genesis, err
}

// ReadOpeningState returns a shard's verified state at height 0. The opening balances must have been imported.
func (h *Head) ReadOpeningState(ctx context.Context, shard block.ShardID) (*state.State, error) {
	origin, genesis, err := h.readOrigin(ctx)
	if err != nil {
		return nil, err
	}
	data, err := readObject(ctx, h.objects, origin.OpeningStates[shard])
	if err != nil {
		return nil, err
	}
	opening, err := state.ReadState(bytes.NewReader(data))
	if err != nil {
		return nil, fmt.Errorf("opening state of shard %d: %w", shard, err)
	}
	return opening, checkOpeningState(genesis, shard, opening)
}

// ListReferenceParts returns the objects that, joined, are the table of imported references.
func (h *Head) ListReferenceParts(ctx context.Context) ([]string, error) {
	origin, _, err := h.readOrigin(ctx)
	if err != nil {
		return nil, err
	}
	return origin.References, nil
}

// VerifyOrigin reads back the genesis, the opening states and the references.
func (h *Head) VerifyOrigin(ctx context.Context) error {
	origin, _, err := h.readOrigin(ctx)
	if err != nil {
		return err
	}
	for _, name := range origin.listObjects() {
		if _, err := readObject(ctx, h.objects, name); err != nil {
			return err
		}
	}
	return nil
}

func checkOpeningState(genesis *wire.Genesis, shard block.ShardID, opening *state.State) error {
	if root, expected := opening.ComputeRoot(), genesis.GetShards()[shard].GetStateRoot(); !bytes.Equal(root[:], expected) {
		return fmt.Errorf("opening state of shard %d has root %s, expected %x", shard, root, expected)
	}
	return nil
}
