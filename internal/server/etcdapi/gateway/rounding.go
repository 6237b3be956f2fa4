package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// leastRounded is the least integer that Lua's JSON encoder, which keeps 14 digits, writes with an exponent.
const leastRounded = 1e14

// A roundedError refuses a revision or an ID whose last digits its client did not write.
type roundedError struct{ field, number string }

func (e *roundedError) Error() string {
	return fmt.Sprintf("steadyhand: %s is %.40s, which may have been rounded: send all its digits, best as a string", e.field, e.number)
}

func (e *roundedError) GRPCStatus() *status.Status {
	return status.New(codes.InvalidArgument, e.Error())
}

// checkRounding looks at the integers in the valid JSON of a message.
func checkRounding(text []byte, message protoreflect.MessageDescriptor) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var object map[string]any
	if err := decoder.Decode(&object); err != nil {
		return err
	}
	return checkObject(object, message.Fields())
}

func checkObject(object map[string]any, fields protoreflect.FieldDescriptors) error {
	for i := range fields.Len() {
		f := fields.Get(i)
		value, found := object[f.TextName()]
		if !found {
			value = object[f.JSONName()]
		}
		if err := checkValue(value, f); err != nil {
			return err
		}
	}
	return nil
}

func checkValue(value any, f protoreflect.FieldDescriptor) (err error) {
	switch value := value.(type) {
	case map[string]any:
		if f.Message() != nil {
			return checkObject(value, f.Message().Fields())
		}
	case []any:
		for _, element := range value {
			err = cmp.Or(err, checkValue(element, f))
		}
	case json.Number, string:
		if f.Kind() != protoreflect.Int64Kind && f.Kind() != protoreflect.Uint64Kind {
			return nil
		}
		if number := fmt.Sprint(value); mayBeRounded(number) {
			return &roundedError{field: f.TextName(), number: number}
		}
	}
	return err
}

// mayBeRounded reports whether a large number ends in zeros that only its exponent supplies.
func mayBeRounded(number string) bool {
	mantissa, exponent, _ := strings.Cut(strings.ToLower(number), "e")
	_, fraction, _ := strings.Cut(mantissa, ".")
	places, _ := strconv.Atoi(exponent)
	value, _ := strconv.ParseFloat(number, 64)
	return places > len(fraction) && math.Abs(value) >= leastRounded
}
