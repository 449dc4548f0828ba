package codec

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxListCount exceeds the number of repeated fields in any message of the API.
const maxListCount = 16

// binaryLayout is what elementCounter needs of a message's descriptor, without a lookup in a map for each field.
type binaryLayout struct {
	// fields is indexed by field number, and ends with the last list or message.
	fields []fieldLayout
	// listNames has the JSON name of each repeated field.
	listNames []string
}

type fieldLayout struct {
	// message is nil unless the field's values are messages.
	message            *binaryLayout
	isList, isPackable bool
	// listIndex is a list's index in listNames.
	listIndex int
}

// binaryLayouts maps a protoreflect.MessageDescriptor to its *binaryLayout.
var binaryLayouts sync.Map

func getBinaryLayout(message protoreflect.MessageDescriptor) *binaryLayout {
	layout, exists := binaryLayouts.Load(message)
	if !exists {
		layout, _ = binaryLayouts.LoadOrStore(message, buildBinaryLayout(message, map[protoreflect.FullName]*binaryLayout{}))
	}
	return layout.(*binaryLayout)
}

// buildBinaryLayout uses and extends startedLayouts, so that a message may contain itself.
func buildBinaryLayout(message protoreflect.MessageDescriptor, startedLayouts map[protoreflect.FullName]*binaryLayout) *binaryLayout {
	if layout := startedLayouts[message.FullName()]; layout != nil {
		return layout
	}
	layout := new(binaryLayout)
	startedLayouts[message.FullName()] = layout
	for index := range message.Fields().Len() {
		descriptor := message.Fields().Get(index)
		field, kind := fieldLayout{isList: descriptor.Cardinality() == protoreflect.Repeated, listIndex: len(layout.listNames)}, descriptor.Kind()
		switch {
		case kind == protoreflect.MessageKind:
			field.message = buildBinaryLayout(descriptor.Message(), startedLayouts)
		case !field.isList:
			continue
		default:
			field.isPackable = kind != protoreflect.StringKind && kind != protoreflect.BytesKind
		}
		if field.isList {
			layout.listNames = append(layout.listNames, descriptor.JSONName())
		}
		number := int(descriptor.Number())
		layout.fields = append(layout.fields, make([]fieldLayout, max(0, number+1-len(layout.fields)))...)
		layout.fields[number] = field
	}
	if len(layout.listNames) > maxListCount {
		panic(fmt.Sprintf("%s has %d repeated fields, above the limit of %d", message.FullName(), len(layout.listNames), maxListCount))
	}
	return layout
}
