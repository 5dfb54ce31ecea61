// @ts-check
// How the latest moves went: the share on time, the links' load, and who was late.

import { h } from './dom.js'
import { forecast } from './forecast.js'
import { bytes, clock, count, num, percent, plural, rate, seconds, span, word } from './format.js'
import { kindBadge, lateBadge, route } from './move.js'
import { badge, button, card, empty, figures, muted, notice, row, searchBox, segments, siteChoice, staleness, table } from './parts.js'
import { charts, linkName, shareBadge } from './shares.js'
import { href, narrow, poll } from './state.js'
import { chiefPart, timeMeter } from './time.js'

const spans = { 1: 'Last hour', 6: '6 hours', 24: '24 hours', 48: '2 days' }
const shownLinks = 8, shownMoves = 25

/** A report of a large cluster gathers every move over the links that it is about. */
const refreshEvery = 20000

/** @param {MoveFigures} f */
const counted = f => num(f.onTime) + num(f.late)

/** @param {LinkReport} l */
const carried = l => num(l.use.moveBytes) + num(l.use.copyAheadBytes) + num(l.use.userBytes)

/** @param {RushReport} r */
function totals({ total: f, dueWithin }) {
  /** @param {Spread | undefined} s @returns {[string, string | undefined]} */
  const spread = s => [s ? span(seconds(s.median)) : '–', s && `95%: ${span(seconds(s.p95))}, longest: ${span(seconds(s.max))}`]
  return h('section.card.totals', {}, figures([
    ['On time', h('span', { id: 'on-time' }, f.onTimePercent === undefined ? '–' : percent(f.onTimePercent)), `${count(num(f.onTime))} of ${count(counted(f))} within ${span(seconds(dueWithin))}`],
    ['Late', count(num(f.late)), `${count(num(f.refusedOrFailed))} refused or failed, ${count(num(f.overdue))} in flight`],
    ['Median wait', ...spread(f.wait)],
    ['Median freeze', ...spread(f.freeze)],
    ['Where the time went', f.timeSpent ? timeMeter(f.timeSpent) : '–', f.timeSpent && chiefPart({ ...f.timeSpent, queuedAt: '', heldBy: '' })],
  ]))
}

/** @param {LinkReport[]} links @param {LinkReport | undefined} chosen @param {Record<string, string>} params */
function linkCard(links, chosen, params) {
  const rows = links.slice(0, params.links ? links.length : shownLinks).map(l => row({ 'data-key': linkName(l), class: `pick ${l === chosen ? 'chosen' : ''}` },
    h('a.name', { href: href('rush', { ...params, link: linkName(l) }), 'aria-current': l === chosen && 'true' }, linkName(l)),
    count(counted(l.moves)), shareBadge(l.moves.onTimePercent), l.madeLate ? h('b', {}, count(l.madeLate)) : '0', l.moves.wait ? span(seconds(l.moves.wait.median)) : '–',
    count(num(l.use.longestQueue)), l.use.capacity ? rate(l.use.capacity) : '–', seconds(l.use.full) ? span(seconds(l.use.full)) : '–',
    bytes(l.use.moveBytes), bytes(l.use.copyAheadBytes), bytes(l.use.userBytes)))
  const needs = links.slice(0, rows.length).filter(l => l.neededCapacity)
    .map(l => notice('warn', h('b', {}, linkName(l)), ` needed a capacity of at least ${rate(l.neededCapacity)} to carry what its moves sent on time.`))
  return card('Links', muted('The one that made the most moves late comes first'), needs, h('div', { id: 'links' },
    table(['Link', '#Moves', '#On time', '#Made late', '#Median wait', '#Longest queue', '#Capacity', '#Full for', '#For moves', '#Ahead', '#For users'], rows)),
  links.length > rows.length && h('footer', {}, button(`Show all ${links.length}`, () => narrow({ links: 'all' }))))
}

/** @param {Move} m */
const moveRow = m => row({ 'data-key': `${m.desktop} ${m.id} ${m.requested}`, class: 'pick' },
  h('a.name', { href: href('desktop', { name: m.desktop, move: m.id }) }, m.user ?? m.desktop), m.desktop, route(m), clock(m.requested),
  [badge(word(m.state)), kindBadge(m), lateBadge(m)], span(seconds(m.took)), m.figuresUnknown ? 'unknown' : bytes(m.bytesSent),
  h('span.gist', {}, m.timeSpent && timeMeter(m.timeSpent), muted(m.ended && m.reason || m.timeSpent && chiefPart(m.timeSpent) || m.reason)))

/** @param {RushReport} r @param {Record<string, string>} params */
function moveCard(r, params) {
  const { site = '', user = '' } = params
  const late = !user && num(r.total.late) > 0
  const answer = user || late ? poll('ListMoves', { site, user, late, slowest: late, limit: shownMoves }, refreshEvery, hoursOf(params)) : { value: { moves: r.slowest } }
  const moves = answer.value?.moves
  return card(user ? `Moves of ${user}` : late ? 'Late moves, the slowest first' : 'The slowest moves',
    searchBox('user', 'A user’s whole name', user, text => narrow({ user: text.trim() })),
    staleness(answer),
    h('div', { id: 'late' }, moves ? table(['User', 'Desktop', 'Route', 'Requested', 'State', '#Took', '#Sent', 'Where the time went'], moves.map(moveRow)) : empty(answer.value ? 'No move matches.' : 'Asking the sites…')),
    late && num(r.total.late) > shownMoves && h('footer', {}, muted(`For all ${count(num(r.total.late))}, run `, h('code', {}, 'driftdesk move list --late'), '.')))
}

/** @param {Record<string, string>} params */
const hoursOf = ({ hours }) => hours in spans ? Number(hours) : 24

/** @param {Record<string, string>} params */
function report(params) {
  const { site = '' } = params
  const answer = poll('ReportRush', { site }, refreshEvery, hoursOf(params)), r = answer.value
  const tools = h('div.tools', {}, segments(spans, String(hoursOf(params)), value => narrow({ hours: value })), siteChoice(site, value => narrow({ site: value, link: '' })))
  if (!r) return [tools, staleness(answer) ?? empty('Asking the sites…')]
  const links = (r.links ?? []).filter(l => counted(l.moves) + carried(l) > 0)
    .sort((a, b) => num(b.madeLate) - num(a.madeLate) || num(b.moves.late) - num(a.moves.late) || carried(b) - carried(a))
  const chosen = links.find(l => linkName(l) === params.link) ?? links[0]
  const idle = r.unreachableSites ? `The links of ${r.unreachableSites.join(', ')} cannot be shown without an answer from there.`
    : counted(r.total) > 0 ? 'No link has figures for that time.' : `No link was used in that time, and ${plural(num(r.total.uncounted), 'move')} did not count.`
  return [
    tools,
    staleness(answer),
    r.unreachableSites && notice('warn', `No answer from ${r.unreachableSites.join(', ')}. Moves that ended there, or are in flight from there, are left out.`),
    r.lostSites && notice('warn', `Declared lost: ${r.lostSites.join(', ')}. Moves that ended there are left out.`),
    r.truncatedSites && notice('warn', `The history at ${r.truncatedSites.join(', ')} does not reach back that far.`),
    totals(r),
    num(r.total.movedAhead) + num(r.total.found) + num(r.total.wrongGuesses) > 0 && notice('', h('span', { id: 'guesses' },
      `${plural(num(r.total.movedAhead), 'desktop')} moved ahead, and ${plural(num(r.total.found), 'user')} found theirs already there, which counts as on time. Wrong guesses: ${count(num(r.total.wrongGuesses))}.`)),
    ...links.length ? [charts(r, [chosen]), linkCard(links, chosen, params)] : [h('section.card', {}, empty(idle))],
    (links.length > 0 || counted(r.total) > 0) && moveCard(r, params),
  ]
}

/** @param {Record<string, string>} params */
export const rush = params => [
  h('div.title', {}, h('h1', {}, 'Rush'), segments({ '': 'So far', ahead: 'Forecast' }, params.look ? 'ahead' : '', look => { location.hash = href('rush', { look }) })),
  h('div.stack', { 'data-key': params.look }, ...params.look ? forecast(params) : report(params)),
]
