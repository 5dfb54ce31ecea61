package node

import "fmt"

// immobile returns what the creator of a desktop on this node should know of its moves, if anything.
func (n *node) immobile(memory int64) string {
	switch why := n.machines.Immobile(memory); {
	case why == nil:
		return ""
	case n.cfg.MoveUnverified:
		return fmt.Sprintf("%v, so once the desktop uses more it will move unverified", why)
	default:
		return fmt.Sprintf("%v, so once the desktop uses more its moves will be refused while it runs: give the node more cores, or set move_unverified = true there", why)
	}
}
