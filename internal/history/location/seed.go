package location

import (
	"context"
	"crypto/rand"
	"errors"
	"path"

	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// A seed lets the processes of a new cluster get their first data from the location, before that has a manifest:
//
//	seeds/CLUSTER_ID/origin           the name of the Origin, after a checksum
//	seeds/CLUSTER_ID/claims/ORDERER   exists once that orderer's first data has been granted
const seedsDirectory = "seeds"

// Seed is the seed of one cluster. Its methods block.
type Seed struct {
	Objects   objectstore.Store
	ClusterID string
}

func (s Seed) getOriginName() string { return path.Join(seedsDirectory, s.ClusterID, "origin") }

// Write stores the origin of source, and then the seed. Only the creation of the cluster may call it: a seed that is
// written again to an emptied location has no claims.
func (s Seed) Write(ctx context.Context, source OriginSource) error {
	name, err := source.write(ctx, &Head{objects: s.Objects})
	if err != nil {
		return err
	}
	data, _ := prependChecksum([]byte(name))
	return createObject(ctx, s.Objects, s.getOriginName(), data)
}

// OpenOrigin returns a head that serves only for reads of the origin. It is the seed's or, in a location without
// the seed, the newest manifest's.
func (s Seed) OpenOrigin(ctx context.Context) (*Head, error) {
	head, err := s.read(ctx)
	if head != nil || err != nil {
		return head, err
	}
	if head, err = OpenBeforeDamage(ctx, s.Objects); err == nil && head.IsEmpty() {
		return nil, newMissingError(s.Objects, s.getOriginName())
	}
	return head, err
}

// Claim reports whether the caller may create the first data of ordererName. At most one call for each name gets
// true, and none does once the location has a manifest.
func (s Seed) Claim(ctx context.Context, ordererName string) (isGranted bool, _ error) {
	if number, err := findNewestManifest(ctx, s.Objects); err != nil || number != 0 {
		return false, err
	}
	if head, err := s.read(ctx); err != nil {
		return false, err
	} else if head == nil {
		return false, newMissingError(s.Objects, s.getOriginName())
	}
	// The random content tells this call's repeated request from that of any other call.
	err := createObject(ctx, s.Objects, path.Join(seedsDirectory, s.ClusterID, "claims", ordererName), []byte(rand.Text()))
	if errors.Is(err, ErrConflict) {
		return false, nil
	}
	return err == nil, err
}

// read returns nil if the location has no seed.
func (s Seed) read(ctx context.Context) (*Head, error) {
	data, err := s.Objects.ReadObject(ctx, s.getOriginName())
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, wrapReadError(s.Objects, s.getOriginName(), err)
	}
	name, _, isIntact := splitChecksum(data)
	if !isIntact {
		return nil, newDamageError(s.Objects, s.getOriginName(), "its checksum does not match")
	}
	return &Head{Manifest: Manifest{Origin: string(name)}, objects: s.Objects}, nil
}
