// @ts-check
// Who changed what, and what came of it, latest first.

import { h } from './dom.js'
import { ago, bytes, clock, seconds, span } from './format.js'
import { badge, button, empty, muted, notice, row, searchBox, segments, staleness, table, toneOf } from './parts.js'
import { href, narrow, poll } from './state.js'

const refreshEvery = 3000
const fewest = 100, most = 1600

/** By the first word of their actions. */
const kinds = { '': 'All', move: 'Moves', desktop: 'Desktops', node: 'Nodes', drain: 'Drains', image: 'Images' }

/**
 * Stays in view while more of the same list is on its way, so that the page keeps its place.
 * @type {{of: string, value?: Procedures['ListEvents'][1]}}
 */
let shown = { of: '' }

/** @param {ClusterEvent} e */
function eventRow(e) {
  const figures = [e.length && `after ${span(seconds(e.length))}`, e.freeze && `freeze ${span(seconds(e.freeze))}`, e.bytesSent && `${bytes(e.bytesSent)} sent`]
  return row({ 'data-key': `${e.site} ${e.seq}` },
    h('time', { datetime: e.time, title: ago(e.time) }, clock(e.time)), e.site,
    e.by ? h('a', { href: href('history', { by: e.by }) }, e.byUser && muted('user '), e.by) : muted('–'),
    badge(e.action, toneOf(e.action.slice(e.action.indexOf('.') + 1))),
    e.subject && h('a.name', { href: e.ofDesktop ? href('desktop', { name: e.subject, move: e.moveId }) : href('history', { subject: e.subject }) }, e.subject),
    h('span.prose', {}, [e.detail, ...figures].filter(Boolean).join(', ')))
}

/** @param {Record<string, string>} params */
export function events(params) {
  const { action = '', subject = '', by = '', q = '' } = params, limit = Math.min(Number(params.limit) || fewest, most)
  const answer = poll('ListEvents', { action, subject, by, query: q, limit }, refreshEvery)
  const of = JSON.stringify([action, subject, by, q])
  shown = { of, value: answer.value ?? (shown.of === of && limit > fewest ? shown.value : undefined) }
  const list = [...shown.value?.events ?? []].reverse(), silent = [...answer.value?.unreachableSites ?? [], ...answer.value?.staleSites ?? []]
  /** @param {Record<string, string>} change */
  const go = change => () => { location.hash = href('history', { ...params, limit: '', ...change }) }
  return [
    h('div.title', {}, h('h1', {}, 'History'),
      (subject || by) && button(`${subject ? `About ${subject}` : `By ${by}`} ✕`, go({ subject: '', by: '' }), { class: 'quiet prose', title: 'Show all' })),
    h('div.tools', { role: 'search' },
      searchBox('search', 'Search by desktop, user, operator, site or detail (press /)', q, text => narrow({ q: text })),
      segments(kinds, action, value => go({ action: value })())),
    staleness(answer),
    silent.length > 0 && notice('warn', `Events at ${silent.join(', ')} may be missing, for want of an answer or a quorum.`),
    h('section.card', { id: 'events' },
      list.length ? table(['When', 'Site', 'By', 'Action', 'Subject', 'Detail'], list.map(eventRow)) : empty(answer.value ? 'No event matches.' : 'Asking the sites…'),
      shown.value?.more && h('footer', {}, !answer.value ? muted('Asking the sites…') : limit < most ? button('Show more', go({ limit: String(limit * 4) }), { id: 'more' }) : muted('For earlier ones, run ', h('code', {}, 'driftdesk events'), '.'))),
  ]
}
