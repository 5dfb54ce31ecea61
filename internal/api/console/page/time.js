// @ts-check
// Where a move's time went.

import { h } from './dom.js'
import { seconds, span } from './format.js'
import { meter } from './parts.js'

/** @param {TimeSpent} t @returns {[tone: string, seconds: number, text: string][]} */
const parts = t => [
  ['queued', seconds(t.queued), t.queuedAt ? `queued for the link of ${t.queuedAt}` : 'queued'],
  ['moves', seconds(t.sending), 'sending'],
  ['stopped', seconds(t.held), t.heldBy ? `held: ${t.heldBy}` : 'held'],
]

/** @param {TimeSpent} t */
const whole = t => seconds(t.queued) + seconds(t.sending) + seconds(t.held)

/** @param {TimeSpent} t */
export const timeMeter = t =>
  meter(parts(t).map(([tone, s]) => [tone, s / whole(t)]), parts(t).map(([, s, text]) => `${span(s)} ${text}`).join(', '))

/**
 * Names the largest part.
 * @param {TimeSpent} t
 */
export function chiefPart(t) {
  const [, s, text] = parts(t).sort((a, b) => b[1] - a[1])[0]
  return `${Math.round(100 * s / whole(t))}% ${text}`
}

/**
 * Leaves out the parts that are too small to matter.
 * @param {TimeSpent} t
 */
export const timeSpent = t => h('div.spent', { id: 'spent' }, timeMeter(t),
  h('span.legend', {}, parts(t).map(([tone, s, text]) => s > whole(t) / 100 && h('span', { class: tone }, `${span(s)} ${text}`))))
