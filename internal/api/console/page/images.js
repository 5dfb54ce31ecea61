// @ts-check
// Image skew: for each image, a grid of its layers by sites.

import { h } from './dom.js'
import { bytes, plural, short, sum } from './format.js'
import { badge, card, empty, muted, notice, staleness } from './parts.js'
import { poll } from './state.js'

const refreshEvery = 5000
const shownLacks = 6

/** How many sites fit across a card, and how many letters of their names do if those are level. */
const sitesAcross = 32, levelLetters = 50

const cells = { held: ['✓', 'on every node'], partial: ['◐', 'some nodes lack it'], missing: ['✕', 'the site lacks it'], unknown: ['?', 'no answer'] }

/**
 * What each site last said of each image, for when it falls silent.
 * @type {Map<string, SiteSkew>}
 */
const remembered = new Map()

/** @param {ImageSkew} image @param {string[]} silent sites @param {boolean} whole every node has answered */
function imageCard(image, silent, whole) {
  const key = (/** @type {string} */ site) => [site, image.name, ...image.layers].join(' ')
  for (const s of image.sites) remembered.set(key(s.site), s)
  const sites = [...image.sites.map(s => s.site), ...silent].sort(), lacking = image.sites.filter(s => s.lacks)
  /** @param {string} site @param {string} layer */
  function cell(site, layer) {
    const said = remembered.get(key(site)), lack = said?.lacks?.find(l => l.layer === layer), old = said && silent.includes(site)
    const kind = !said ? 'unknown' : !lack ? 'held' : lack.wholeSite ? 'missing' : 'partial'
    const label = `${site}: ${kind === 'partial' ? `missing on ${lack?.nodes.join(', ')}` : cells[kind][1]}${old ? ' (old)' : ''}`
    return h('td', {}, h('span.cell', { class: `${kind} ${old ? 'old' : ''}`, title: label, role: 'img', 'aria-label': label }, cells[kind][0]))
  }
  /** @param {string[]} some */
  const grid = some => h('div.scroll', {}, h('table.skew', { class: (sites.length > 10 || sites.join('').length > levelLetters) && 'dense' },
    h('thead', {}, h('tr', {}, h('th', { scope: 'col' }, 'Layer, top first'), some.map(site => h('th', { scope: 'col' }, h('span', {}, site))))),
    h('tbody', {}, [...image.layers].reverse().map(layer => h('tr', {}, h('th', { scope: 'row' }, h('code', { title: layer }, short(layer))), some.map(site => cell(site, layer)))))))
  const lacks = lacking.flatMap(s => s.lacks?.map(l => h('li', {}, h('b', {}, l.wholeSite ? s.site : l.nodes.join(', ')), muted(l.nodes.length > 1 && !l.wholeSite ? ' lack ' : ' lacks '), h('code', {}, short(l.layer)))) ?? [])
  return card([image.name ?? 'unnamed', ' ', lacking.length ? badge(`incomplete at ${plural(lacking.length, 'site')}`, 'warn') : badge(whole ? 'everywhere' : 'at all that answer', 'good')],
    muted(`${bytes(image.sizeBytes)} · ${plural(sum(image.sites, s => s.desktops), 'desktop')} · named at ${plural(image.sites.filter(s => s.named).length, 'site')}`),
    Array.from({ length: Math.ceil(sites.length / sitesAcross) }, (_, i) => grid(sites.slice(i * sitesAcross, (i + 1) * sitesAcross))),
    lacks.length > 0 && h('ul.lacks', {}, lacks.slice(0, shownLacks), lacks.length > shownLacks && h('li', {}, muted(`and ${lacks.length - shownLacks} more`))))
}

export function images() {
  const answer = poll('GetImageSkew', {}, refreshEvery)
  const all = answer.value?.images ?? [], unreachableSites = answer.value?.unreachableSites ?? []
  const silent = [...unreachableSites, ...answer.value?.unreachableNodes ?? []]
  return [
    h('div.title', {}, h('h1', {}, 'Images'), h('span.key', {}, Object.entries(cells).map(([kind, [mark, label]]) => h('span', {}, h('span.cell', { class: kind }, mark), label)))),
    staleness(answer),
    silent.length > 0 && notice('warn', `No answer from ${silent.join(', ')}. What a silent site said before is dimmed.`),
    h('div.stack', { id: 'images' }, all.length ? all.map(image => imageCard(image, unreachableSites, !silent.length))
      : empty(answer.value ? ['No site has an image. Add one with ', h('code', {}, 'driftdesk image import'), '.'] : 'Asking the sites…')),
  ]
}
