package index

import (
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/pollard-pay/pollard/internal/shard/store/storetest"
)

func TestClientsShareADecodedDescriptor(t *testing.T) {
	options, data := &Options{Objects: storetest.NewLocation()}, []byte(`{"Attachments": ["state"]}`)
	name, err := options.Objects.WriteObject(t.Context(), "span", data)
	if err != nil {
		t.Fatal(err)
	}
	span := &Span{Name: name, Extent: Extent{Size: len(data), Checksum: xxhash.Sum64(data)}}
	var descriptors [2]*spanDescriptor
	for index := range descriptors {
		if descriptors[index], err = (&coldClient{ctx: t.Context(), options: options}).getDescriptor(span); err != nil {
			t.Fatal(err)
		}
	}
	if descriptors[0] != descriptors[1] || len(descriptors[0].Attachments) != 1 {
		t.Errorf("the clients have the descriptors %p and %p, expected one with an attachment", descriptors[0], descriptors[1])
	}
}
