// @ts-check
// A desktop's snapshots.

import { rollBack, takeSnapshot } from './actions.js'
import { h } from './dom.js'
import { ago, bytes, date } from './format.js'
import { badge, button, card, empty, muted, notice, row, staleness, table } from './parts.js'
import { may, poll } from './state.js'

/** @param {Snapshot} s @param {Desktop | undefined} d which may be rolled back */
function snapshotRow(s, d) {
  return row({ 'data-key': s.id }, [s.name, s.stray && badge('has writes that the disk lost', 'warn'), s.otherUser && badge(s.user ? `of an earlier user, ${s.user}` : 'from before it had a user', 'warn')],
    [badge(s.kind), s.by && muted(` by ${s.by}`)], s.sites?.join(', '), h('span', { title: ago(s.taken) }, date(s.taken)), d && !s.otherUser && button('Roll back…', () => rollBack(d, s)))
}

/** @param {string} name @param {Desktop} [desktop] unless it cannot be found, as when its site is lost */
export function snapshots(name, desktop) {
  const answer = poll('ListSnapshots', { name }, 2000), list = answer.value?.snapshots, silent = answer.value?.unreachableSites
  const changeable = may('helpdesk') && !desktop?.deletion ? desktop : undefined
  return (desktop || list) && card('Snapshots', [list && muted(`Up to ${bytes(answer.value?.bytes)} on a node `), changeable && button('Take…', () => takeSnapshot(name), { id: 'take' })],
    h('div', { id: 'snapshots' }, staleness(answer), silent && notice('warn', `There may be more at ${silent.join(', ')}, which did not answer.`),
      list ? table(['Snapshot', 'Kind', 'Kept at', '#Taken', '#'], list.map(s => snapshotRow(s, changeable))) : !answer.error && empty(answer.value ? 'It has none yet.' : 'Asking the nodes…')))
}
