package prover

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// MaxShardRecords exceeds the unordered blocks that a shard can have, so a record lasts until its blocks are ordered.
const MaxShardRecords = 64

// NewJobRecord describes the job that proves hashes, which are consecutive blocks of shard.
func NewJobRecord(shard block.ShardID, hashes []block.Hash, iterations uint64) *wire.ProofJobRecord {
	record := &wire.ProofJobRecord{Shard: uint32(shard), Iterations: iterations, HeaderHashes: EncodeHashes(hashes)}
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(slices.Concat(record.GetHeaderHashes()...), iterations))
	// Two jobs with one ID would cost time only, since every proof is verified.
	record.Id = binary.LittleEndian.Uint64(digest[:])
	return record
}

// EncodeHashes returns hashes as a repeated field.
func EncodeHashes(hashes []block.Hash) [][]byte {
	encoded := make([][]byte, len(hashes))
	for index, hash := range hashes {
		encoded[index] = hash[:]
	}
	return encoded
}

// CopyJobRecord returns the record of the same job with another state.
func CopyJobRecord(record *wire.ProofJobRecord, progress *wire.ProofProgress, proof []byte) *wire.ProofJobRecord {
	return &wire.ProofJobRecord{
		Id: record.GetId(), Shard: record.GetShard(), Iterations: record.GetIterations(), HeaderHashes: record.GetHeaderHashes(),
		Progress: progress, Proof: proof,
	}
}

// IsAdopted reports whether the job's first block is adopted. Otherwise the new leader could not submit its proof.
func IsAdopted(record *wire.ProofJobRecord, adoption *wire.ProofAdoption) bool {
	hashes := record.GetHeaderHashes()
	return len(hashes) > 0 && slices.ContainsFunc(adoption.GetHeaderHashes(), func(hash []byte) bool { return bytes.Equal(hash, hashes[0]) })
}

// RecordStore keeps the newest MaxShardRecords jobs of each shard for its next leader. The zero value is empty. Records
// are replaced and never modified, so they may be sent.
type RecordStore struct {
	records map[uint64]*wire.ProofJobRecord
	// shardIDs has the job IDs of each shard, oldest first.
	shardIDs map[uint32][]uint64
}

// PutRecord adds a job, or merges update into its record.
func (s *RecordStore) PutRecord(update *wire.ProofJobRecord) {
	if s.records == nil {
		s.records, s.shardIDs = map[uint64]*wire.ProofJobRecord{}, map[uint32][]uint64{}
	}
	known := s.records[update.GetId()]
	if known == nil {
		ids := append(s.shardIDs[update.GetShard()], update.GetId())
		if len(ids) > MaxShardRecords {
			delete(s.records, ids[0])
			ids = ids[1:]
		}
		s.shardIDs[update.GetShard()] = ids
	}
	switch {
	case update.GetProof() != nil:
		s.records[update.GetId()] = update
	case known.GetProof() == nil:
		progress, _ := MergeProgress(known.GetProgress(), update.GetProgress())
		s.records[update.GetId()] = CopyJobRecord(update, progress, nil)
	}
}

// GetProof returns the job's proof, or nil.
func (s *RecordStore) GetProof(jobID uint64) []byte { return s.records[jobID].GetProof() }

// ListAdoptedRecords returns the records for which IsAdopted holds.
func (s *RecordStore) ListAdoptedRecords(adoption *wire.ProofAdoption) (records []*wire.ProofJobRecord) {
	for _, id := range s.shardIDs[adoption.GetShard()] {
		if IsAdopted(s.records[id], adoption) {
			records = append(records, s.records[id])
		}
	}
	return records
}
