package location

import (
	"context"
	"encoding/json"
	"errors"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// maxPageSearchSteps bounds the search for one page's spans, which takes spansPerPage steps without unlisted objects.
const maxPageSearchSteps = 1 << 14

// RepairPages writes each damaged or missing page again from the objects that it listed. It writes only content that has the
// hash in the page's name, so it needs no manifest. It skips a page for which one of those objects is damaged too: see RecoverChunks.
func (h *Head) RepairPages(ctx context.Context) error { return h.repairPages(ctx, h.Spans) }

func (h *Head) repairPages(ctx context.Context, spans []Span) error {
	for _, span := range spans {
		if span.Level == 0 {
			continue
		}
		children, err := h.readPage(ctx, span)
		if errors.Is(err, ErrDamaged) {
			search := pageSearch{objects: h.objects, page: span, names: map[string][]string{}, candidates: map[block.Height][]Span{}}
			children, err = search.rewritePage(ctx, nil, span.First)
		}
		if err == nil {
			err = h.repairPages(ctx, children)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pageSearch is a depth-first search for the spans of page. A writer that loses the race for a manifest leaves objects
// that start at the same heights.
type pageSearch struct {
	objects objectstore.Store
	page    Span
	// names has the listing of each directory, and candidates the intact objects that start at each height.
	names      map[string][]string
	candidates map[block.Height][]Span
	stepCount  int
}

// rewritePage extends spans from height next. It returns the spans that it has written as the page, or nil.
func (s *pageSearch) rewritePage(ctx context.Context, spans []Span, next block.Height) ([]Span, error) {
	if s.stepCount++; len(spans) == spansPerPage && next == s.page.Last+1 {
		return s.writeIfEqual(ctx, slices.Clone(spans))
	} else if len(spans) == spansPerPage || next > s.page.Last || s.stepCount > maxPageSearchSteps {
		return nil, nil
	}
	candidates, err := s.listCandidates(ctx, next)
	if err != nil {
		return nil, err
	}
	for _, candidate := range candidates {
		if written, err := s.rewritePage(ctx, append(spans, candidate), candidate.Last+1); written != nil || err != nil {
			return written, err
		}
	}
	return nil, nil
}

// writeIfEqual tries each number of leading chunks from before cluster version 4, which have no TableChecksum.
func (s *pageSearch) writeIfEqual(ctx context.Context, spans []Span) ([]Span, error) {
	for count := range len(spans) + 1 {
		if count > 0 {
			spans[count-1].TableChecksum = 0
		}
		data, err := json.Marshal(spans)
		if err != nil {
			return nil, err
		}
		if prefix, isEqual := strings.CutSuffix(s.page.Name, "-"+formatDigest(data)); isEqual {
			_, err = writeObject(ctx, s.objects, prefix, data)
			return spans, err
		}
	}
	return nil, nil
}

func (s *pageSearch) listCandidates(ctx context.Context, first block.Height) ([]Span, error) {
	candidates, isKnown := s.candidates[first]
	if isKnown {
		return candidates, nil
	}
	group, readSpan := "pages", readPageSpan
	if s.page.Level == 1 {
		group, readSpan = "blocks", readChunkSpan
	}
	names, err := listObjectsAt(ctx, s.objects, s.names, group, first)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		span := Span{Name: name, First: first}
		if err := readSpan(ctx, s.objects, &span); err == nil && span.Level == s.page.Level-1 {
			candidates = append(candidates, span)
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	s.candidates[first] = candidates
	return candidates, nil
}

// readPageSpan completes span, which has the Name and First of a page.
func readPageSpan(ctx context.Context, objects objectstore.Store, span *Span) error {
	var children []Span
	err := readJSON(ctx, objects, span.Name, &children)
	for _, child := range children {
		span.Level, span.Last, span.LastTime = child.Level+1, child.Last, child.LastTime
	}
	return err
}

// readChunkSpan completes span, which has the Name and First of a chunk.
func readChunkSpan(ctx context.Context, objects objectstore.Store, span *Span) error {
	_, err := readChunkEnd(ctx, objects, span)
	return err
}

// readChunkEnd is readChunkSpan, and also returns the chunk's last entry.
func readChunkEnd(ctx context.Context, objects objectstore.Store, span *Span) (entry block.Entry, _ error) {
	data, err := readObject(ctx, objects, span.Name)
	if err != nil {
		return entry, err
	}
	var content pollardv1.ListRawBlocksResponse
	if proto.Unmarshal(data, &content) != nil || len(content.GetBlocks()) == 0 {
		return entry, newDamageError(objects, span.Name, "it is not a chunk")
	}
	count := len(content.GetBlocks())
	entry, err = block.DecodeEntry(content.GetBlocks()[count-1].GetEntry())
	if err != nil {
		return entry, newDamageError(objects, span.Name, "%v", err)
	}
	span.Last, span.LastTime = span.First+block.Height(count)-1, entry.Timestamp
	// A chunk of format 1 has no offset table.
	if field, _, _ := protowire.ConsumeTag(data); field == offsetTableField && len(data) >= getTableEnd(count) {
		span.Size, span.TableChecksum = len(data), span.getTableChecksum(data)
	}
	return entry, nil
}

// listObjectsAt returns the names of group's objects that start at height first. listings caches each directory's names.
func listObjectsAt(ctx context.Context, objects objectstore.Store, listings map[string][]string, group string, first block.Height) (found []string, _ error) {
	prefix := formatHeightPrefix(group, uint64(first))
	directory, namePrefix := path.Dir(prefix), path.Base(prefix)+"-"
	if _, isListed := listings[directory]; !isListed {
		children, err := objects.ListChildren(ctx, directory)
		if err != nil {
			return nil, wrapReadError(objects, directory, err)
		}
		listings[directory] = children.ListNames()
	}
	names := listings[directory]
	for index, _ := slices.BinarySearch(names, namePrefix); index < len(names) && strings.HasPrefix(names[index], namePrefix); index++ {
		found = append(found, path.Join(directory, names[index]))
	}
	return found, nil
}
