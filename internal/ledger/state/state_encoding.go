package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// An encoded state has up to four sections, each followed by its CRC-32C: the version and the summary,
// the accounts, the holds, and the extensions if there are any. The first gives the sizes of the others,
// and is verified before they are allocated.

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// WriteTo writes the state's encoding.
func (s *State) WriteTo(writer io.Writer) (int64, error) {
	var total int64
	sections := [][]byte{s.appendEncoding([]byte{formatVersion}), s.accounts.records, s.holds.records}
	if s.extensionCount > 0 {
		sections = append(sections, s.extensions.records)
	}
	for _, section := range sections {
		checksum := binary.LittleEndian.AppendUint32(nil, crc32.Checksum(section, checksumTable))
		for _, data := range [][]byte{section, checksum} {
			count, err := writer.Write(data)
			total += int64(count)
			if err != nil {
				return total, fmt.Errorf("write state of shard %d: %w", s.shard, err)
			}
		}
	}
	return total, nil
}

// ReadState is the inverse of WriteTo. It reads nothing past the end of the encoding.
func ReadState(reader io.Reader) (*State, error) {
	start := make([]byte, 1+rangeCountOffset+2)
	if _, err := io.ReadFull(reader, start); err != nil {
		return nil, fmt.Errorf("read state summary: %w", err)
	}
	optionalBytes := int(binary.LittleEndian.Uint16(start[1+rangeCountOffset:])) * accountRangeBytes
	if binary.LittleEndian.Uint32(start[1+extensionCountOffset:]) > 0 {
		optionalBytes += 8
	}
	prefix, err := readSection(io.MultiReader(bytes.NewReader(start), reader), "summary", 1+summaryBytes+optionalBytes)
	if err != nil {
		return nil, err
	}
	var decoded summary
	decoder := codec.NewReader(prefix)
	decoder.ReadVersion(formatVersion)
	decoded.decode(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("read state summary: %w", err)
	}
	accounts, err := readSection(reader, "accounts", int(decoded.accountCount)*accountBytes)
	if err != nil {
		return nil, err
	}
	holds, err := readSection(reader, "holds", int(decoded.holdSlotCount)*holdBytes)
	if err != nil {
		return nil, err
	}
	var extensions []byte
	if decoded.extensionCount > 0 {
		if extensions, err = readSection(reader, "extensions", int(decoded.extensionCount)*extensionBytes); err != nil {
			return nil, err
		}
	}
	return assembleState(decoded, accounts, holds, extensions), nil
}

func readSection(reader io.Reader, name string, size int) ([]byte, error) {
	data := merkle.AllocateArray(size + crc32.Size)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, fmt.Errorf("read state %s: %w", name, err)
	}
	actual, expected := crc32.Checksum(data[:size], checksumTable), binary.LittleEndian.Uint32(data[size:])
	if actual != expected {
		return nil, fmt.Errorf("read state %s: checksum is %08x, expected %08x", name, actual, expected)
	}
	return data[:size], nil
}
