package index

import (
	"context"
	"encoding/json"
)

// ObjectInfo names an object to check. If MinSize is not 0, a check of that length suffices.
type ObjectInfo struct {
	Name    string
	MinSize int
}

// ListSpanObjects returns the tables and attachments of the spans that cover the heights from firstHeight to lastHeight.
// It reads their descriptors.
func ListSpanObjects(ctx context.Context, objects Objects, spans []Span, firstHeight, lastHeight uint64) (listed []ObjectInfo, _ error) {
	for _, span := range spans {
		if span.LastHeight < firstHeight || !span.HasTable() {
			continue
		}
		descriptor, err := readUncachedDescriptor(ctx, objects, &span)
		if err != nil {
			return nil, err
		}
		sizes := map[int]int{}
		// A summary has no entry of its own, and can take gigabytes. Only the ranges at its ends need its content.
		if span.Level > 0 && descriptor.Children[0].LastHeight < firstHeight && lastHeight < span.LastHeight {
			for _, part := range descriptor.Table.Chunks {
				sizes[part.ObjectIndex] = max(sizes[part.ObjectIndex], part.Offset+part.Size)
			}
		}
		for objectIndex, name := range descriptor.Table.Objects {
			listed = append(listed, ObjectInfo{Name: name, MinSize: sizes[objectIndex]})
		}
		for _, name := range descriptor.Attachments {
			listed = append(listed, ObjectInfo{Name: name})
		}
		descendants, err := ListSpanObjects(ctx, objects, descriptor.Children, firstHeight, lastHeight)
		if err != nil {
			return nil, err
		}
		listed = append(listed, descendants...)
		if span.LastHeight >= lastHeight {
			break
		}
	}
	return listed, nil
}

func readUncachedDescriptor(ctx context.Context, objects Objects, span *Span) (*spanDescriptor, error) {
	descriptor := new(spanDescriptor)
	data, err := objects.ReadObject(ctx, span.Name)
	if err == nil {
		err = span.verifyData(data)
	}
	if err == nil {
		err = json.Unmarshal(data, descriptor)
	}
	if err != nil {
		return nil, wrapObjectError(span.Name, err)
	}
	return descriptor, nil
}
