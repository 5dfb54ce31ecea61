// @ts-check
// What several views show alike.

import { h, svg } from './dom.js'
import { ago, num, sum, word } from './format.js'
import { cluster, href, isOld, place } from './state.js'

/** @typedef {import('./dom.js').Child} Child */
/** @typedef {import('./state.js').Known} Known */

/** @type {Record<string, string>} */
const tones = {
  running: 'good', arrived: 'good', up: 'good', healthy: 'good', drained: 'good',
  copying: 'busy', cutover: 'busy', starting: 'busy', dozing: 'busy', waking: 'busy', held: 'busy', draining: 'busy',
  late: 'bad', refused: 'bad', failed: 'bad', down: 'bad', recovering: 'bad', unreachable: 'bad', 'no quorum': 'bad',
  degraded: 'warn', stalled: 'warn', rebooted: 'warn', alarm: 'warn', 'moves paused': 'warn',
}

/** @param {string} word */
export const toneOf = word => tones[word] ?? 'idle'

/** @param {string} text @param {string} [tone] */
export const badge = (text, tone = tones[text]) => h('span.badge', { class: tone }, text)

/** @param {{state?: string, trouble?: string}} d */
export const troubleOf = d => `${word(d.state) === 'running' ? 'It runs, but' : 'It is not running:'} ${d.trouble}.`

/** @param {{state?: string, trouble?: string}} d */
export const stateBadge = d => badge(word(d.state), d.trouble ? 'bad' : undefined)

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

/** A cell of more characters than this may wrap, so that a table fits its card whatever the names. */
const shortCell = 12

/** @param {import('./dom.js').Attributes} attributes @param {Child[]} cells */
export const row = (attributes, ...cells) => h('tr', attributes, ...cells.map(cell => {
  const element = h('td', {}, cell)
  element.classList.toggle('long', (element.textContent ?? '').length > shortCell)
  return element
}))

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

/** @param {Record<string, string>} labels by value @param {string} chosen @param {(value: string) => void} choose */
export const segments = (labels, chosen, choose) =>
  h('div.segments', {}, Object.entries(labels).map(([value, label]) => button(label, () => choose(value), { 'aria-pressed': String(value === chosen) })))

/** @param {string} site empty for all @param {(site: string) => void} choose */
export const siteChoice = (site, choose) => h('select', { 'aria-label': 'Site', onchange: event => choose(event.target.value) },
  ['', ...cluster.sites.map(k => k.site.name)].map(value => h('option', { 'data-key': value, value, selected: value === site }, value || 'Every site')))

const typingPause = 120
let typing = 0

/** @param {string} id @param {string} label @param {string} value @param {(text: string) => void} search is called when the typing pauses */
export function searchBox(id, label, value, search) {
  const { view } = place()
  /** @param {{target: HTMLInputElement}} event */
  const flush = ({ target }) => {
    clearTimeout(typing)
    if (place().view === view) search(target.value)
  }
  return h('input', {
    id, type: 'search', value, maxlength: 64, autocomplete: 'off', spellcheck: 'false', placeholder: label, 'aria-label': label,
    onblur: event => { if (event.target.value !== value) flush(event) },
    oninput: event => { clearTimeout(typing); typing = setTimeout(flush, typingPause, event) },
  })
}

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

/** @param {{tone: string, label: string}[]} colours */
export const key = colours => h('span.legend', {}, colours.map(({ tone, label }) => h('span', { class: tone }, label)))

export const legend = () => key(traffic.map(([tone, , label]) => ({ tone, label })))

/**
 * Returns a site's alarms. A node of an earlier release sends only their sentences.
 * @param {Site} site @returns {Alarm[]}
 */
export const alarmsOf = site => site.alarms?.map(text => site.alarmDetails?.find(a => a.text === text) ?? { text }) ?? []

/** @param {Alarm} alarm */
export const isCritical = alarm => alarm.severity === 'critical'

/** @param {Alarm | undefined} alarm */
export const adviceOf = alarm => alarm?.code && h('small.line', {}, h('code', {}, alarm.code), ` ${alarm.advice} See ${alarm.runbook}`)

/** @param {Known} known */
export function health(known) {
  const { site } = known
  if (known.error) return 'unreachable'
  if (isOld(known)) return known.heard ? 'old' : 'asking'
  if (!site.leader) return 'no quorum'
  if (site.alarms) return 'alarm'
  if (site.draining || site.nodes?.some(n => n.draining)) return 'draining'
  return site.movesPaused ? 'moves paused' : 'healthy'
}

/** @param {Known} known */
export const tone = known => toneOf(health(known))

/** @param {Known} known */
export const lastHeard = known => known.heard ? `last heard ${ago(known.heard)}` : 'not heard from yet'
