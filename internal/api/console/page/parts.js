// @ts-check
// What several views show alike.

import { h, svg } from './dom.js'
import { ago, num, sum } from './format.js'
import { href, isOld } from './state.js'

/** @typedef {import('./dom.js').Child} Child */
/** @typedef {import('./state.js').Known} Known */

/** @type {Record<string, string>} */
const tones = {
  running: 'good', arrived: 'good', up: 'good', healthy: 'good', drained: 'good',
  copying: 'busy', cutover: 'busy', starting: 'busy', held: 'busy', draining: 'busy',
  refused: 'bad', failed: 'bad', down: 'bad', recovering: 'bad', unreachable: 'bad', 'no quorum': 'bad',
  degraded: 'warn', stalled: 'warn', rebooted: 'warn', alarm: 'warn', 'moves paused': 'warn',
}

/** @param {string} word */
export const toneOf = word => tones[word] ?? 'idle'

/** @param {string} text @param {string} [tone] */
export const badge = (text, tone = tones[text]) => h('span.badge', { class: tone }, text)

/** @param {Child} title @param {Child} aside @param {Child[]} body */
export const card = (title, aside, ...body) => h('section.card', {}, h('header', {}, h('h2', {}, title), h('div.aside', {}, aside)), ...body)

/**
 * A heading that starts with # is that of a column of numbers.
 * @param {string[]} headings @param {Element[]} rows
 */
export function table(headings, rows) {
  const numeric = headings.map(text => text.startsWith('#'))
  for (const row of rows) numeric.forEach((is, i) => is && row.children[i]?.classList.add('number'))
  return h('div.scroll', {}, h('table', {},
    h('thead', {}, h('tr', {}, headings.map((text, i) => h('th', { scope: 'col', class: numeric[i] && 'number' }, text.replace('#', ''))))),
    h('tbody', {}, rows)))
}

/** @param {import('./dom.js').Attributes} attributes @param {Child[]} cells */
export const row = (attributes, ...cells) => h('tr', attributes, ...cells.map(cell => h('td', {}, cell)))

/** @param {[label: string, value: Child, note?: Child][]} facts */
export const figures = facts =>
  h('dl.figures', {}, facts.map(([label, value, note]) => h('div', {}, h('dt', {}, label), h('dd', {}, value), h('dd.note', {}, note))))

/** @param {Child[]} children */
export const empty = (...children) => h('p.empty', {}, ...children)

/** @param {Child[]} children */
export const muted = (...children) => h('span.muted', {}, ...children)

/** @param {string} tone @param {Child[]} children */
export const notice = (tone, ...children) => h('p.notice', { class: tone }, ...children)

/** @param {string} label @param {() => unknown} onclick @param {import('./dom.js').Attributes} attributes */
export const button = (label, onclick, attributes = {}) => h('button', { type: 'button', onclick, ...attributes }, label)

/** @param {string} name */
export const desktopLink = name => h('a.name', { href: href('desktop', { name }) }, name)

/**
 * Says why an answer is missing or old.
 * @param {import('./state.js').Answer<unknown>} answer
 */
export const staleness = ({ error, heard }) => error ? notice('warn', heard && h('b', {}, `Old: last heard ${ago(heard)}. `), error) : null

/** @param {[tone: string, part: number][]} parts of 1, laid end to end @param {string} label */
export function meter(parts, label) {
  let x = 0
  return svg('svg.meter', { role: 'img', 'aria-label': label }, parts.map(([tone, part]) => {
    const width = Math.min(part || 0, 1 - x)
    x += width
    return svg('rect', { class: tone, x: `${(x - width) * 100}%`, width: `${width * 100}%`, height: '100%' })
  }))
}

/** @type {[tone: string, field: 'moves' | 'copyingAhead' | 'users', label: string][]} */
export const traffic = [['moves', 'moves', 'Moves'], ['ahead', 'copyingAhead', 'Copying ahead'], ['users', 'users', 'Users']]

/** @param {LinkLoad | undefined} load */
export const carried = load => sum(traffic, ([, field]) => load?.[field])

/** @param {LinkLoad | undefined} load @returns {[string, number][]} */
export const shares = load => traffic.map(([tone, field]) => [tone, num(load?.[field]) / Math.max(num(load?.capacity), carried(load), 1)])

export const legend = () => h('span.legend', {}, traffic.map(([tone, , label]) => h('span', { class: tone }, label)))

/** @param {Known} known */
export function health(known) {
  const { site } = known
  if (known.error) return 'unreachable'
  if (isOld(known)) return known.heard ? 'old' : 'asking'
  if (!site.leader) return 'no quorum'
  if (site.alarms) return 'alarm'
  if (site.draining) return 'draining'
  return site.movesPaused ? 'moves paused' : 'healthy'
}

/** @param {Known} known */
export const tone = known => toneOf(health(known))

/** @param {Known} known */
export const lastHeard = known => known.heard ? `last heard ${ago(known.heard)}` : 'not heard from yet'
