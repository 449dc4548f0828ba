package location

import (
	"cmp"
	"context"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/parallel"
)

// maxReadBackChunks are read at a time. One connection to an object store carries less than a national peak writes.
const maxReadBackChunks = 4

// ReadBack remembers which objects have been read and found intact. A page counts once all that it lists does, so
// checking a manifest costs only what it adds, however it came about.
type ReadBack struct {
	isIntact map[string]bool
}

// NewReadBack starts from a manifest whose objects are all known to be intact. verified may be nil.
func NewReadBack(verified *Head) *ReadBack {
	r := &ReadBack{isIntact: map[string]bool{"": true}}
	if verified != nil {
		r.isIntact[verified.Origin], r.isIntact[verified.ChainState] = true, true
		for _, span := range verified.Spans {
			r.isIntact[span.Name] = true
		}
	}
	return r
}

// CheckOnce calls check unless the object name has passed before.
func (r *ReadBack) CheckOnce(name string, check func() error) error {
	if r.isIntact[name] {
		return nil
	}
	err := check()
	r.isIntact[name] = err == nil
	return err
}

// CheckHead reads the origin, the orderers' state and the blocks of head. No goroutine outlives it.
func (r *ReadBack) CheckHead(ctx context.Context, head *Head) error {
	if err := r.CheckOnce(head.Origin, func() error { return head.VerifyOrigin(ctx) }); err != nil {
		return err
	}
	if err := r.CheckObject(ctx, head, head.ChainState); err != nil {
		return err
	}
	return r.checkSpans(ctx, head, head.Spans)
}

// CheckObject compares an object with the hash in its name.
func (r *ReadBack) CheckObject(ctx context.Context, head *Head, name string) error {
	return r.CheckOnce(name, func() error {
		_, err := readObject(ctx, head.objects, name)
		return err
	})
}

func (r *ReadBack) checkSpans(ctx context.Context, head *Head, spans []Span) error {
	var chunkNames []string
	for _, span := range spans {
		if span.Level > 0 {
			if err := r.checkPage(ctx, head, span); err != nil {
				return err
			}
		} else if !r.isIntact[span.Name] {
			chunkNames = append(chunkNames, span.Name)
		}
	}
	// In batches, the first failure ends the check.
	for names := range slices.Chunk(chunkNames, maxReadBackChunks) {
		if err := r.checkChunks(ctx, head, names); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (r *ReadBack) checkPage(ctx context.Context, head *Head, page Span) error {
	return r.CheckOnce(page.Name, func() error {
		children, err := head.readPage(ctx, page)
		if err != nil {
			return err
		}
		return r.checkSpans(ctx, head, children)
	})
}

func (r *ReadBack) checkChunks(ctx context.Context, head *Head, names []string) error {
	errs := make([]error, len(names))
	_ = parallel.ForEach(len(names), len(names), func(index int) error {
		_, errs[index] = readObject(ctx, head.objects, names[index])
		return nil
	})
	for index, name := range names {
		r.isIntact[name] = errs[index] == nil
	}
	return cmp.Or(errs...)
}
