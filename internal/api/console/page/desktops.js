// @ts-check
// The list of desktops. The cluster searches and pages, so the browser only ever holds one page.

import { cancelMove, moveDesktop } from './actions.js'
import { h } from './dom.js'
import { ago, bytes, date, plural, word } from './format.js'
import { inFlight } from './move.js'
import { badge, button, desktopLink, empty, muted, notice, row, searchBox, segments, siteChoice, staleness, stateBadge, table } from './parts.js'
import { href, isSilentSite, may, narrow, poll, silentDesktops, silentSites } from './state.js'

const refreshEvery = 3000
const shownStandbys = 3

const filters = { '': 'All', moving: 'Moving', asleep: 'Asleep', stopped: 'Stopped', troubled: 'Need attention', rebooted: 'Rebooted', unreachable: 'Out of reach', exposed: 'Exposed', deleted: 'Deleted' }

/**
 * Stays in view while the next is on its way.
 * @type {Procedures['SearchDesktops'][1] | undefined}
 */
let shown

/** @param {DesktopSummary} d @param {boolean} old the list is */
function desktopRow(d, old) {
  if (d.hearsay || old || isSilentSite(d.site)) return row({ 'data-key': d.name, class: 'old' }, desktopLink(d.name), '', d.hearsay && d.trouble ? [badge('lost', 'bad'), h('span.prose', {}, d.trouble)] : badge('old'), muted(`last heard of at ${d.site}`), '', '', '', '', '')
  const m = d.move, standbys = d.deletion ? [] : d.standbySites ?? []
  return row({ 'data-key': d.name },
    desktopLink(d.name), d.user ?? muted('–'), [stateBadge(d), d.degraded && badge('degraded'), d.offsite?.missesGoal && badge(d.offsite.site ? 'old off-site copy' : 'no off-site copy', 'warn'), d.pinned && badge('pinned'), d.trouble && h('span.prose', {}, d.trouble), d.deletion && muted(`until ${date(d.deletion.until)}`)],
    d.host ?? d.site, d.image, bytes(d.memoryBytes),
    standbys.length ? [...standbys.slice(0, shownStandbys).map(site => h('span.chip', {}, site)), standbys.length > shownStandbys && muted(`+${standbys.length - shownStandbys}`)] : muted('–'),
    m ? [badge(word(m.state)), muted(`to ${m.toNode ?? m.to}${m.ended ? `, ${ago(m.ended)}` : ''}`)] : muted('–'),
    may('helpdesk') && !d.deletion && (m && inFlight(m)
      ? button('Cancel…', () => cancelMove(m), { 'data-key': 'cancel', 'aria-label': `Cancel the move of ${d.name}` })
      : button('Move…', () => moveDesktop(d), { 'data-key': 'move', 'aria-label': `Move ${d.name}` })))
}

/** @param {Record<string, string>} params `pages` has the last name of each page before this one. */
export function desktops(params) {
  const { q = '', site = '', filter = '' } = params, before = params.pages?.split(' ') ?? []
  const answer = poll('SearchDesktops', {
    query: q, site, filter: filter ? `DESKTOP_FILTER_${filter.toUpperCase()}` : undefined, after: before.at(-1) ?? '',
    silentSites: silentSites(),
  }, refreshEvery)
  shown = answer.value ?? (answer.error ? undefined : shown)
  const list = shown?.desktops ?? [], silent = shown?.unreachableSites, rumoured = list.filter(d => d.hearsay).length
  const paged = shown?.more || before.length > 0, counted = !q && ['', 'unreachable'].includes(filter) // so the overview's figure holds
  const others = Math.max(counted ? silentDesktops(site || undefined).known : 0, rumoured), here = shown?.matches ?? 0
  const whole = counted && filter !== ''
  /** @param {string} id @param {string} label @param {string[] | false | undefined} pages */
  const turn = (id, label, pages) => button(label, () => { if (pages) location.hash = href('desktops', { ...params, pages: pages.join(' ') }) }, { id, 'aria-disabled': String(!pages) })
  return [
    h('div.title', {}, h('h1', {}, 'Desktops'), h('span.muted', { id: 'matches', role: 'status' }, shown && plural(whole ? here + others : here, 'desktop')),
      shown && others > 0 && h('span.muted', { id: 'rumoured' }, `${whole ? `· ${here} ` : ''}at sites that answer, and ${others}${paged && !counted ? ' on this page' : ''} at others`)),
    h('div.tools', { role: 'search' },
      searchBox('search', 'Search by name, user, host or image (press /)', q, text => narrow({ q: text })),
      siteChoice(site, value => narrow({ site: value })),
      segments(filters, filter, value => narrow({ filter: value }))),
    staleness(answer),
    silent && notice('warn', h('span', { id: 'silent' }, `No answer from ${silent.join(', ')}.`), ' Desktops there are listed as other sites last heard of them. They are found only by name.',
      answer.value && !paged && others > rumoured && h('span', { id: 'unlisted' }, ` No site that answers knows of the other ${plural(others - rumoured, 'desktop')}.`)),
    h('section.card', { id: 'results', class: !answer.value && 'old', 'aria-busy': String(!answer.value) },
      list.length ? table(['Name', 'User', 'State', 'Host', 'Image', '#Memory', 'Standbys', 'Latest move', '#'], list.map(d => desktopRow(d, Boolean(answer.error))))
        : empty(shown ? 'No desktop matches.' : answer.error ? 'Nothing to show.' : 'Asking the sites…'),
      h('footer', {}, h('span.muted', { id: 'page' }, `Page ${before.length + 1}`),
        turn('previous', 'Previous', before.length > 0 && before.slice(0, -1)), turn('next', 'Next', answer.value?.more && [...before, list[list.length - 1].name]))),
  ]
}
