package wallet

import "hash/maphash"

// The search identifies a state by a hash of 64 bits. Among a million states, two collide with a probability of 3 in 10^8.

var hashSeed = maphash.MakeSeed()

func hashValue[T comparable](value T) uint64 { return maphash.Comparable(hashSeed, value) }

func combineHashes(hashes ...uint64) (combined uint64) {
	for _, hash := range hashes {
		combined = hashValue([2]uint64{combined, hash})
	}
	return combined
}

func hashSlice[T comparable](values []T) (hash uint64) {
	for _, value := range values {
		hash = combineHashes(hash, hashValue(value))
	}
	return hash
}

func hashMap[K, V comparable](values map[K]V) (sum uint64) {
	for key, value := range values {
		sum += combineHashes(hashValue(key), hashValue(value))
	}
	return sum
}

// hashState leaves out the effects of the last block.
func (s *Shard) hashState() uint64 {
	return combineHashes(uint64(s.Time), hashValue(s.Rules), hashMap(s.Accounts), hashMap(s.Holds), hashMap(s.Escrows),
		hashMap(s.Records), hashMap(s.Payments), hashMap(s.IsEscrowPaid))
}
