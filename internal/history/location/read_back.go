package location

import (
	"context"
)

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

// CheckHead reads the origin, the orderers' state and the blocks of head. It starts no goroutine.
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

func (r *ReadBack) checkSpans(ctx context.Context, head *Head, spans []Span) (err error) {
	for _, span := range spans {
		if span.Level == 0 {
			err = r.CheckObject(ctx, head, span.Name)
		} else {
			err = r.CheckOnce(span.Name, func() error {
				children, err := head.readPage(ctx, span)
				if err != nil {
					return err
				}
				return r.checkSpans(ctx, head, children)
			})
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
