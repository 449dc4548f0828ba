package state

import (
	"encoding/binary"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// hold is the content of one slot, which is one leaf. Slots count from 1. In a free slot only
// nextFreeSlot may be set.
type hold struct {
	key          block.Key
	to           block.AccountID
	amount       uint64
	expiresAt    block.Timestamp
	nextFreeSlot uint64
	// referenceDigest is 0 for a hold from before block.Format3.
	referenceDigest uint64
	// counted names the sums that have amount, except for its part in uncounted. It is zero for a hold from before block.Format5.
	counted CounterSerials
	// uncounted is not 0 only after an increase. Invariant: each element is at most amount.
	uncounted [block.DebitLimitKindCount]uint64
	labels    holdLabels
	diversion
	// groupHash is set only in an escrow.
	groupHash block.GroupHash
}

// The words of a hold. The first fixedHoldWordCount fill the fixed record of a free slot, or of a hold that was opened before
// block.Format5. Any other hold has a long record. They are part of the state root: add new ones at the end.
const (
	firstIDWord = iota
	secondIDWord
	payerWord
	payeeWord
	amountWord
	expiryWord
	nextFreeSlotWord
	referenceDigestWord
	dailySerialWord
	monthlySerialWord
	holdCodeWord
	externalIDDigestWord
	divertedPayerWord
	returnableWord
	firstGroupHashWord
	secondGroupHashWord
	dailyUncountedWord
	monthlyUncountedWord
	holdWordCount

	fixedHoldWordCount = holdBytes / 8
	// holdMarkerOffset puts longMarker at payerWord, where no account ID equals it. The payer then is the record's first word.
	holdMarkerOffset = 8 * (payerWord - 1)
)

// readHoldPayer is quicker than decodeHold.
func readHoldPayer(record []byte) block.AccountID {
	payer := binary.LittleEndian.Uint64(record[8*payerWord:])
	if payer == longMarker {
		payer = binary.LittleEndian.Uint64(record)
	}
	return block.AccountID(payer)
}

// decodeHold decodes a record of s.holds.
func (s *State) decodeHold(record []byte) hold {
	var words [holdWordCount]uint64
	if long := s.holds.getLongRecord(record); long != nil {
		mustDecodeSparseWords(long, words[:])
	} else {
		for position := range fixedHoldWordCount {
			words[position] = binary.LittleEndian.Uint64(record[8*position:])
		}
	}
	content := hold{
		key: block.Key{From: block.AccountID(words[payerWord])}, to: block.AccountID(words[payeeWord]), amount: words[amountWord],
		expiresAt: block.Timestamp(words[expiryWord]), nextFreeSlot: words[nextFreeSlotWord], referenceDigest: words[referenceDigestWord],
		counted:   CounterSerials{words[dailySerialWord], words[monthlySerialWord]},
		uncounted: [...]uint64{words[dailyUncountedWord], words[monthlyUncountedWord]},
		labels:    holdLabels{code: uint16(words[holdCodeWord]), externalIDDigest: words[externalIDDigestWord]},
		diversion: diversion{payer: block.AccountID(words[divertedPayerWord]), isReturnable: words[returnableWord] != 0},
	}
	appendWords(content.key.ID[:0], words[firstIDWord], words[secondIDWord])
	appendWords(content.groupHash[:0], words[firstGroupHashWord], words[secondGroupHashWord])
	return content
}

// storeHold overwrites a result of getHoldRecord.
func (s *State) storeHold(record []byte, content hold) {
	words := [holdWordCount]uint64{
		firstIDWord: binary.LittleEndian.Uint64(content.key.ID[:]), secondIDWord: binary.LittleEndian.Uint64(content.key.ID[8:]),
		payerWord: uint64(content.key.From), payeeWord: uint64(content.to), amountWord: content.amount,
		expiryWord: uint64(content.expiresAt), nextFreeSlotWord: content.nextFreeSlot, referenceDigestWord: content.referenceDigest,
		dailySerialWord: content.counted[0], monthlySerialWord: content.counted[1],
		dailyUncountedWord: content.uncounted[0], monthlyUncountedWord: content.uncounted[1],
		holdCodeWord: uint64(content.labels.code), externalIDDigestWord: content.labels.externalIDDigest,
		divertedPayerWord: uint64(content.payer), returnableWord: selectBit(content.isReturnable, 1),
		firstGroupHashWord: binary.LittleEndian.Uint64(content.groupHash[:]), secondGroupHashWord: binary.LittleEndian.Uint64(content.groupHash[8:]),
	}
	if s.settings.Format < block.Format5 || content.amount == 0 {
		s.holds.clearRecord(record)
		appendWords(record[:0], words[:fixedHoldWordCount]...)
		return
	}
	var buffer [maxLongRecordBytes]byte
	s.holds.setLongRecord(record, appendSparseWords(buffer[:0], words[:]))
	binary.LittleEndian.PutUint64(record, words[payerWord])
}
