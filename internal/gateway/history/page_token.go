package history

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A token of an earlier release has neither a generation nor totals.
const (
	legacyPageTokenVersion = 1
	pageTokenVersion       = 2
)

// pageToken is the start of a statement's next page.
type pageToken struct {
	// height is the height that all pages are pinned to, in generation.
	height     uint64
	generation uint32
	cursor     *wire.StatementCursor
	// totals are those of the earlier pages.
	totals statementTotals
}

func (t pageToken) encode(request *pollardv1.ListEntriesRequest) string {
	token := []byte{pageTokenVersion}
	for _, value := range [...]uint64{t.height, t.cursor.GetHeight(), uint64(t.cursor.GetSkipCount()), uint64(t.generation), t.totals.debits, t.totals.credits} {
		token = binary.AppendUvarint(token, value)
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(token, computeTokenChecksum(token, request)))
}

// computeTokenChecksum also covers the fields of request that must stay the same from page to page.
func computeTokenChecksum(token []byte, request *pollardv1.ListEntriesRequest) uint32 {
	covered := fmt.Append(slices.Clone(token), request.GetAccount(), request.GetFromHeight(), request.GetDescending())
	return crc32.ChecksumIEEE(append(covered, request.GetId()+request.GetReference()+request.GetExternalId()...))
}

func decodePageToken(request *pollardv1.ListEntriesRequest) (pageToken, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(request.GetPageToken())
	size := max(len(encoded)-crc32.Size, 0)
	reader := codec.NewReader(encoded[:size])
	version := reader.ReadUint8()
	token := pageToken{height: reader.ReadUvarint(), totals: statementTotals{debits: unknownTotal}}
	token.cursor = &wire.StatementCursor{Height: reader.ReadUvarint(), SkipCount: uint32(reader.ReadBounded("skip count", block.MaxWeight))}
	if version != legacyPageTokenVersion {
		token.generation = uint32(reader.ReadUvarint())
		token.totals = statementTotals{debits: reader.ReadUvarint(), credits: reader.ReadUvarint()}
	}
	if err != nil || reader.Finish() != nil || version > pageTokenVersion || request.Height != nil && request.GetHeight() != token.height ||
		binary.LittleEndian.Uint32(encoded[size:]) != computeTokenChecksum(encoded[:size], request) {
		return pageToken{}, connect.Errorf(connect.CodeInvalidArgument,
			"pageToken %.*q is damaged, or belongs to another account, height, fromHeight, filter or direction", convert.MaxQuotedBytes, request.GetPageToken())
	}
	return token, nil
}
