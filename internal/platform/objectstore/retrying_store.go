package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/time/rate"
)

const (
	// retryTimeout is the time for which one request is repeated. It covers a restart of the server, and throttling.
	retryTimeout                 = 10 * time.Minute
	minRetryDelay, maxRetryDelay = 200 * time.Millisecond, 10 * time.Second
)

// retryingStore repeats a request to a bucket, with exponential backoff, while it fails temporarily.
type retryingStore struct {
	Store
	warn     func(string)
	warnings rate.Sometimes
	// hasAnswered tells an outage from a wrong address, which must fail at once.
	hasAnswered atomic.Bool
}

// OpenWithRetries is Open for a command, which loses its work if one request fails. A node repeats whole tasks instead.
// warn is called by one goroutine at a time.
func OpenWithRetries(location string, stallTimeout time.Duration, warn func(string)) (Store, error) {
	objects, err := Open(location, stallTimeout)
	if _, isBucket := objects.(*bucketStore); err != nil || !isBucket {
		return objects, err
	}
	return newRetryingStore(objects, warn), nil
}

func newRetryingStore(inner Store, warn func(string)) *retryingStore {
	return &retryingStore{Store: inner, warn: warn, warnings: rate.Sometimes{Interval: maxRetryDelay}}
}

func (s *retryingStore) isTemporary(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse && !isQuotaExceeded(err) {
		status := response.StatusCode
		return status >= http.StatusInternalServerError && status != http.StatusNotImplemented ||
			status == http.StatusTooManyRequests || status == http.StatusRequestTimeout || response.Code == "RequestTimeout"
	}
	isConnectionError := errors.As(err, new(*url.Error)) || errors.As(err, new(*net.OpError)) || errors.Is(err, io.ErrUnexpectedEOF)
	return (isConnectionError || errors.As(err, new(credentialsError))) && s.hasAnswered.Load()
}

func retryRequest[T any](ctx context.Context, s *retryingStore, request func() (T, error)) (T, error) {
	var firstFailureTime time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		value, err := request()
		if err == nil || errors.Is(err, ErrNotFound) {
			s.hasAnswered.Store(true)
		}
		if ctx.Err() != nil || !s.isTemporary(err) {
			return value, err
		}
		if firstFailureTime.IsZero() {
			firstFailureTime = time.Now()
		} else if time.Since(firstFailureTime) >= retryTimeout {
			return value, fmt.Errorf("after retries for %v: %w", retryTimeout, err)
		}
		s.warnings.Do(func() {
			s.warn(fmt.Sprintf("A request to %s has failed, and is repeated for up to %v: %v", s, retryTimeout, err))
		})
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
			return value, fmt.Errorf("%w, after the error %v", context.Cause(ctx), err)
		}
	}
}

func (s *retryingStore) WriteObject(ctx context.Context, name string, data []byte) error {
	_, err := retryRequest(ctx, s, func() (struct{}, error) { return struct{}{}, s.Store.WriteObject(ctx, name, data) })
	return err
}

func (s *retryingStore) CreateObject(ctx context.Context, name string, data []byte) error {
	_, err := retryRequest(ctx, s, func() (struct{}, error) { return struct{}{}, s.Store.CreateObject(ctx, name, data) })
	return err
}

func (s *retryingStore) ReadObject(ctx context.Context, name string) ([]byte, error) {
	return retryRequest(ctx, s, func() ([]byte, error) { return s.Store.ReadObject(ctx, name) })
}

func (s *retryingStore) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	return retryRequest(ctx, s, func() ([]byte, error) { return s.Store.ReadRange(ctx, name, offset, size) })
}

func (s *retryingStore) ListChildren(ctx context.Context, directory string) (Listing, error) {
	return retryRequest(ctx, s, func() (Listing, error) { return s.Store.ListChildren(ctx, directory) })
}
