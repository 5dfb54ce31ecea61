package field

import (
	"fmt"
	"slices"
)

// Map converts each of a list, and returns nil for an empty one.
func Map[From, To any](all []From, f func(From) To) (converted []To) {
	for _, one := range all {
		converted = append(converted, f(one))
	}
	return converted
}

// Names gives texts the type of a name.
func Names[Name ~string](texts []string) []Name {
	return Map(texts, func(text string) Name { return Name(text) })
}

// Texts prints each value.
func Texts[T any](values []T) []string {
	var all []string
	for _, v := range values {
		all = append(all, fmt.Sprint(v))
	}
	return all
}

// Each is Map, but never returns nil.
func Each[T, Part any](all []T, name func(T) Part) []Part {
	names := make([]Part, len(all))
	for i, v := range all {
		names[i] = name(v)
	}
	return names
}

// Without returns the sites or nodes that are not named.
func Without[T ~string](places []T, names []string) []T {
	return slices.DeleteFunc(slices.Clone(places), func(place T) bool { return slices.Contains(names, string(place)) })
}
