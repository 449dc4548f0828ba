package block

import (
	"encoding/binary"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// From Format5 on, a header ends with the number of its sections that are not empty, and each after its tag. The tags ascend.
const (
	assetsTag = 1

	maxSectionsBytes = 5 + maxAssetChangesBytes + binary.MaxVarintLen64 + len(Hash{})
)

func (h *Header) appendSections(buffer []byte) []byte {
	countOffset := len(buffer)
	buffer = append(buffer, 0)
	if h.Assets != "" {
		buffer[countOffset]++
		buffer = codec.AppendString(append(buffer, assetsTag), string(h.Assets))
	}
	if h.Rules.Version != 0 {
		buffer[countOffset]++
		buffer = append(binary.AppendUvarint(append(buffer, limitRulesTag), h.Rules.Version), h.Rules.Hash[:]...)
	}
	return buffer
}

// readSections requires that the fields of all sections are zero.
func (h *Header) readSections(reader *codec.Reader) {
	var previous uint8
	for range reader.ReadUint8() {
		tag, isEmpty := reader.ReadUint8(), true
		switch tag {
		case assetsTag:
			h.Assets = ReadAssetChanges(reader)
			isEmpty = h.Assets == ""
		case limitRulesTag:
			h.Rules.Version = reader.ReadUvarint()
			reader.ReadFixed(h.Rules.Hash[:])
			isEmpty = h.Rules.Version == 0
		}
		if tag <= previous || isEmpty {
			reader.Failf("header section %d is unknown, empty or out of order", tag)
		}
		previous = tag
	}
}
