package genesis

import (
	"context"
	"iter"
	"runtime"
)

// mapInOrder runs transform on up to one input per core at a time, and passes the results to consume in the
// order of inputs. It stops at the first error of consume, and no longer reads inputs once it has returned.
func mapInOrder[Input, Output any](ctx context.Context, inputs iter.Seq[Input], transform func(Input) Output, consume func(Output) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results := make(chan chan Output, runtime.GOMAXPROCS(0))
	go func() {
		defer close(results)
		for input := range inputs {
			if ctx.Err() != nil {
				return
			}
			result := make(chan Output, 1)
			results <- result
			go func() { result <- transform(input) }()
		}
	}()
	for result := range results {
		if output := <-result; ctx.Err() == nil {
			if err := consume(output); err != nil {
				cancel(err)
			}
		}
	}
	return context.Cause(ctx)
}
