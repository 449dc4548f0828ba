package block

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

const (
	// MaxProfiles bounds LimitRules, which every witness has whole.
	MaxProfiles = 512
	// MaxLimitRulesBytes bounds the encoding of LimitRules.
	MaxLimitRulesBytes = 16 + MaxProfiles*(4+int(LimitKindCount)*binary.MaxVarintLen64)
)

// ProfileKey selects the accounts of a profile. Treasury accounts have none.
type ProfileKey struct {
	Asset AssetID
	Code  uint16
}

func (k ProfileKey) getOrder() uint32 { return uint32(k.Asset)<<16 | uint32(k.Code) }

// Profile has the limits of the accounts with one asset and code.
type Profile struct {
	ProfileKey
	Limits Limits
}

// LimitRules is one version of the profiles and the UTC offset. The chain has the newest, and each leader writes that into its
// next block. A value is immutable. Nil is version 0, without profiles and in UTC.
type LimitRules struct {
	id     RulesID
	offset UTCOffset
	// profiles ascend by key, and each has a limit.
	profiles         []Profile
	hasIncomingLimit bool
	encoded          []byte
}

// RulesID identifies a LimitRules.
type RulesID struct {
	Version uint64
	Hash    Hash
}

func newLimitRules(version uint64, offset UTCOffset, profiles []Profile) *LimitRules {
	r := &LimitRules{offset: offset, profiles: profiles}
	r.encoded = appendUvarints(nil, version, uint64(offset-MinUTCOffset), uint64(len(profiles)))
	for _, profile := range profiles {
		r.encoded = appendUvarints(r.encoded, uint64(profile.Asset), uint64(profile.Code))
		for _, limit := range profile.Limits {
			r.encoded = binary.AppendUvarint(r.encoded, uint64(limit))
		}
		r.hasIncomingLimit = r.hasIncomingLimit || profile.Limits.HasIncomingLimit()
	}
	r.id = RulesID{Version: version, Hash: sha256.Sum256(append([]byte{domainLimitRules}, r.encoded...))}
	return r
}

// DecodeLimitRules is the inverse of LimitRules.GetEncoding. The result keeps no reference to encoded.
func DecodeLimitRules(encoded []byte) (*LimitRules, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	reader := codec.NewReader(encoded)
	version, offset := reader.ReadUvarint(), MinUTCOffset+UTCOffset(reader.ReadBounded("UTC offset", int(MaxUTCOffset-MinUTCOffset)))
	profiles := make([]Profile, reader.ReadCount("profile count", MaxProfiles))
	for index := range profiles {
		profile := &profiles[index]
		profile.Asset, profile.Code = AssetID(reader.ReadBounded("asset", MaxAssetCount-1)), uint16(reader.ReadBounded("code", math.MaxUint16))
		for kind := range profile.Limits {
			profile.Limits[kind] = Limit(reader.ReadUvarint())
		}
		if greatest := slices.Max(profile.Limits[:]); greatest == 0 || greatest > NewLimit(MaxAmount) || index > 0 && profile.getOrder() <= profiles[index-1].getOrder() {
			reader.Failf("profile %d is empty, out of range or out of order", index)
		}
	}
	if version == 0 {
		reader.Failf("version is 0")
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode limit rules: %w", err)
	}
	return newLimitRules(version, offset, profiles), nil
}

// ReadLimitRules reads a result of GetEncoding after its size.
func ReadLimitRules(reader *codec.Reader) *LimitRules {
	rules, err := DecodeLimitRules(reader.ReadBytes("limit rules bytes", MaxLimitRulesBytes))
	if err != nil {
		reader.Failf("%w", err)
	}
	return rules
}

var noLimitRules LimitRules

func (r *LimitRules) getValue() *LimitRules { return cmp.Or(r, &noLimitRules) }

// GetEncoding returns memory that must not be modified. It is empty for nil.
func (r *LimitRules) GetEncoding() []byte { return r.getValue().encoded }

// GetID returns the zero value for nil.
func (r *LimitRules) GetID() RulesID { return r.getValue().id }

// GetOffset returns where days and months begin.
func (r *LimitRules) GetOffset() UTCOffset { return r.getValue().offset }

// ListProfiles returns memory that must not be modified.
func (r *LimitRules) ListProfiles() []Profile { return r.getValue().profiles }

// HasIncomingLimit reports whether that of any profile does.
func (r *LimitRules) HasIncomingLimit() bool { return r != nil && r.hasIncomingLimit }

func (r *LimitRules) findProfile(key ProfileKey) (position int, exists bool) {
	profiles := r.ListProfiles()
	for end := len(profiles); position < end; {
		if middle := (position + end) / 2; profiles[middle].getOrder() < key.getOrder() {
			position = middle + 1
		} else {
			end = middle
		}
	}
	return position, position < len(profiles) && profiles[position].ProfileKey == key
}

// FindLimits returns the limits of a profile, which must not be modified, or nil.
func (r *LimitRules) FindLimits(key ProfileKey) *Limits {
	if position, exists := r.findProfile(key); exists {
		return &r.profiles[position].Limits
	}
	return nil
}

// WithProfile returns the next version, or r if that has profile already. A profile without a limit is removed.
func (r *LimitRules) WithProfile(profile Profile) (*LimitRules, error) {
	profiles := slices.Clone(r.ListProfiles())
	position, exists := r.findProfile(profile.ProfileKey)
	if exists {
		profiles = slices.Delete(profiles, position, position+1)
	}
	if profile.Limits != (Limits{}) {
		profiles = slices.Insert(profiles, position, profile)
	}
	switch {
	case len(profiles) > MaxProfiles:
		return nil, fmt.Errorf("code %d needs a further profile, above the limit of %d", profile.Code, MaxProfiles)
	case slices.Equal(profiles, r.ListProfiles()):
		return r, nil
	}
	return newLimitRules(r.GetID().Version+1, r.GetOffset(), profiles), nil
}

// WithOffset returns the next version, or r if that has offset already. offset must be valid.
func (r *LimitRules) WithOffset(offset UTCOffset) *LimitRules {
	if offset == r.GetOffset() {
		return r
	}
	return newLimitRules(r.GetID().Version+1, offset, r.ListProfiles())
}
