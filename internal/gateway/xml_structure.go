package gateway

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// checkXMLStructure refuses the input that xml.Unmarshal has silently dropped while it decoded encoded into a
// documentType: unknown and repeated elements, attributes, text beside elements, elements within text, and a second
// root. A request would otherwise do something else than it asks: a lifecycle filter would match every key.
//
// The fields of documentType may use only the tag options "omitempty" and "any".
func checkXMLStructure(encoded []byte, documentType reflect.Type) error {
	decoder := xml.NewDecoder(bytes.NewReader(encoded))
	hasRoot := false
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return newMalformedXMLError(err)
		}
		start, isStart := token.(xml.StartElement)
		if !isStart {
			continue
		}
		if hasRoot {
			return apierror.MalformedXML.Errorf("the element %.64q follows the root element", start.Name.Local)
		}
		hasRoot = true
		err = checkXMLElement(decoder, start, documentType)
		if err != nil {
			return err
		}
	}
}

// checkXMLElement consumes the element that start opens, which was decoded into a field of elementType.
func checkXMLElement(decoder *xml.Decoder, start xml.StartElement, elementType reflect.Type) error {
	for (elementType.Kind() == reflect.Pointer) || (elementType.Kind() == reflect.Slice) {
		elementType = elementType.Elem()
	}
	name := start.Name.Local
	for _, attribute := range start.Attr {
		// Namespace declarations and qualified attributes, such as xsi:type, ask for nothing.
		if (attribute.Name.Space == "") && (attribute.Name.Local != "xmlns") {
			return apierror.MalformedXML.Errorf("%.64s has the unknown attribute %.64q", name, attribute.Name.Local)
		}
	}
	holdsText := (elementType.Kind() != reflect.Struct) || (elementType == reflect.TypeFor[anyElement]())
	var childNames []string
	for {
		token, err := decoder.Token()
		if err != nil {
			return newMalformedXMLError(err)
		}
		switch token := token.(type) {
		case xml.EndElement:
			return nil
		case xml.CharData:
			if !holdsText && (len(bytes.TrimSpace(token)) > 0) {
				return apierror.MalformedXML.Errorf("%.64s holds the text %.64q, expected elements", name, token)
			}
		case xml.StartElement:
			childName := token.Name.Local
			if holdsText {
				return apierror.MalformedXML.Errorf("%.64s holds the element %.64q, expected text", name, childName)
			}
			childType := findXMLFieldType(elementType, childName)
			switch {
			case childType == nil:
				return newUnsupportedElementError(childName)
			case slices.Contains(childNames, childName):
				return apierror.MalformedXML.Errorf("%.64s has more than one %.64s", name, childName)
			case childType.Kind() != reflect.Slice:
				childNames = append(childNames, childName)
			}
			err = checkXMLElement(decoder, token, childType)
			if err != nil {
				return err
			}
		}
	}
}

// findXMLFieldType returns the type of the field of structType that receives the element with the given name, or nil.
func findXMLFieldType(structType reflect.Type, elementName string) reflect.Type {
	var anyType reflect.Type
	for _, field := range reflect.VisibleFields(structType) {
		tagName, option, _ := strings.Cut(field.Tag.Get("xml"), ",")
		switch {
		case !field.IsExported(), field.Name == "XMLName":
		case option == "any":
			anyType = field.Type
		case cmp.Or(tagName, field.Name) == elementName:
			return field.Type
		}
	}
	return anyType
}

func newMalformedXMLError(err error) error {
	return apierror.MalformedXML.Errorf("the XML body is invalid: %.200s", err.Error())
}

func newUnsupportedElementError(name string) error {
	return apierror.NotImplemented.Errorf("the element %.64q is not supported", name)
}

// nonEmptyText is the text of an optional element. An empty element is an error, and does not count as absent.
type nonEmptyText string

func (t *nonEmptyText) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	err := decoder.DecodeElement((*string)(t), &start)
	if (err == nil) && (*t == "") {
		return errors.New(start.Name.Local + " is empty")
	}
	return err
}
