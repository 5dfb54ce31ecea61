// @ts-check
// Moves, as rows of a table and one at a time.

import { cancelMove, unasked } from './actions.js'
import { h } from './dom.js'
import { ago, bytes, clock, num, plural, seconds, span, word } from './format.js'
import { badge, button, card, desktopLink, empty, figures, meter, muted, notice, row, table } from './parts.js'
import { plot } from './plot.js'
import { may } from './state.js'
import { timeSpent } from './time.js'

/** @param {Move} m */
export const inFlight = m => !m.ended

/**
 * Returns how much of the desktop the destination has, from 0 to 1.
 * @param {Move} m
 */
export function progress(m) {
  if (word(m.state) === 'cutover') return 1
  return m.bytesSent ? Math.max(1 - num(m.bytesLeft) / Math.max(num(m.wholeBytes), 1), 0) : 0
}

/** @param {Move} m */
export const route = m => h('span.route', {}, m.from, muted(' → '), m.toNode ?? m.to)

/** @param {Move} m */
export const lateBadge = m => m.punctuality === 'PUNCTUALITY_LATE' && badge('late')

/** @type {Record<string, string>} */
const kinds = { MOVE_KIND_AHEAD: 'ahead', MOVE_KIND_FOUND: 'already there', MOVE_KIND_CORRECTION: 'after a wrong guess', MOVE_KIND_RETREAT: 'its user had not come' }

/** @param {Move} m */
export const kindBadge = m => m.kind && badge(kinds[m.kind])

/** @param {Move} m */
const saved = m => Math.max(num(m.wholeBytes) - num(m.bytesSent), 0)

/** @param {Move} m */
const savedPart = m => `${Math.floor(100 * saved(m) / num(m.wholeBytes))}%`

/** @param {Move} m */
function outlook(m) {
  if (m.reason) return m.reason
  if (m.movesAhead && word(m.state) === 'waiting') return `behind ${plural(m.movesAhead, 'move')}`
  return m.forecastArrival ? `arrives in about ${span(seconds(m.forecastArrival))}` : ''
}

/** @param {Move} m */
function gist(m) {
  if (m.old) return muted('its site does not answer')
  if (inFlight(m)) return h('span.gist', {}, meter([['moves', progress(m)]], `${Math.round(100 * progress(m))}% copied`), muted(outlook(m)))
  if (word(m.state) !== 'arrived') return h('span.gist', { title: m.reason }, muted(m.reason))
  return m.wholeBytes && muted(`saved ${bytes(saved(m))} (${savedPart(m)})`)
}

/**
 * @param {Move[]} moves @param {Move | undefined} chosen @param {(m: Move) => string} link
 * @param {boolean} own they are all of one desktop, and go by their times
 */
export const moveTable = (moves, chosen, link, own = false) => table([own ? 'Requested' : 'Desktop', 'Route', 'State', ...own ? [] : ['Progress', '#Rounds'], '#Sent', '#Freeze', own ? '#Took' : '#When'], moves.map(m => {
  const current = m.id === chosen?.id && m.desktop === chosen.desktop
  return row({ 'data-key': `${m.desktop} ${m.id}`, class: `pick ${current ? 'chosen' : ''} ${m.old ? 'old' : ''}` },
    h('a.name', { href: link(m), 'aria-current': current && 'true', onclick: () => scrollTo({ top: 0 }) }, own ? clock(m.requested) : m.desktop),
    route(m), [badge(m.old ? 'unknown' : word(m.state)), kindBadge(m), lateBadge(m), m.old && badge('old')], ...own ? [] : [gist(m), m.round ?? '–'], m.bytesSent ? bytes(m.bytesSent) : '–',
    m.freeze ? span(seconds(m.freeze)) : '–', own ? span(seconds(m.took)) : muted(ago(m.ended ?? m.requested)))
}))

/** @param {Move} m @param {import('./dom.js').Child} warning @param {boolean} outline it is from a list, which leaves rounds out */
export function moveCard(m, warning = null, outline = false) {
  if (m.old && inFlight(m)) {
    return card([desktopLink(m.desktop), ' ', route(m)], h('span', { id: 'move-state' }, badge('unknown')), warning,
      empty(`Its site does not answer. When last heard, the move had sent ${bytes(m.bytesSent)}.`))
  }
  const live = inFlight(m), state = word(m.state), arrived = state === 'arrived'
  const took = (Date.parse(m.ended ?? new Date().toISOString()) - Date.parse(m.requested)) / 1000
  const freeze = m.freeze ?? m.forecastFreeze
  return card([desktopLink(m.desktop), ' ', route(m)], [
    h('span', { id: 'move-state' }, badge(state)), kindBadge(m), lateBadge(m),
    live && may('helpdesk') && button('Cancel…', () => cancelMove(m), { id: 'cancel', 'aria-label': `Cancel the move of ${m.desktop}` }),
  ],
  warning,
  m.reason && notice(['refused', 'failed'].includes(state) ? 'bad' : '', h('span', { id: 'reason' }, m.reason)),
  m.reboot && notice('warn', `The desktop rebooted during this move, and lost its memory: ${m.reboot.cause}`),
  figures([
    [live ? 'Forecast freeze' : 'Freeze', h('span', { id: 'freeze' }, freeze ? span(seconds(freeze)) : '–'), m.attempts && plural(m.attempts, 'pause')],
    ['Sent', m.figuresUnknown ? 'unknown' : bytes(m.bytesSent), m.round ? `in ${plural(m.round, 'round')}` : ''],
    live ? ['Left', m.round ? bytes(m.bytesLeft) : '–', m.dirtyBytesPerSecond && `+${bytes(m.dirtyBytesPerSecond)}/s`]
      : ['Saved', h('span', { id: 'saved' }, arrived && m.wholeBytes ? savedPart(m) : '–'), arrived && m.wholeBytes && bytes(saved(m))],
    [live ? 'So far' : 'Took', span(took), live && m.forecastArrival ? `${span(seconds(m.forecastArrival))} to go` : unasked(m) ? 'unasked' : m.byUser || m.kind === 'MOVE_KIND_FOUND' ? 'for its user' : `for ${m.by ?? 'an operator'}`],
  ]),
  m.timeSpent && timeSpent(m.timeSpent),
  m.rounds ? plot(m, live) : empty(
    !m.round && !m.bytesSent ? (live ? 'No round has begun.' : m.figuresUnknown ? 'Its host did not say what it sent.' : 'It sent no rounds.')
      : outline ? 'Asking its host for the rounds…' : 'Only a desktop’s four latest moves keep their rounds.'))
}
