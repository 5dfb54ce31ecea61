// @ts-check
// Each site's uplink and nodes, and their drains.

import { drain, undrain } from './actions.js'
import { h } from './dom.js'
import { bytes, count, num, plural, rate } from './format.js'
import { adviceOf, alarmsOf, badge, button, card, carried, empty, health, isCritical, lastHeard, legend, meter, muted, notice, row, shares, table } from './parts.js'
import { aboutSilence } from './silent.js'
import { cluster, href, isOld, may, poll } from './state.js'

/** @typedef {import('./state.js').Known} Known */

/** @param {string} label @param {LinkLoad | undefined} load */
function direction(label, load) {
  const text = load ? `${rate(carried(load))} of ${rate(load.capacity)}` : 'unknown'
  return h('div', {}, h('span', {}, label), muted(text), meter(shares(load), `${label}: ${text}`))
}

/**
 * Returns what the drain itself will warn of, so that the operator knows beforehand.
 * @param {string} target
 */
function caution(target) {
  const down = cluster.sites.find(k => target.startsWith(`${k.site.name}/`))?.site.nodes?.filter(n => !n.up && n.name !== target).map(n => n.name) ?? []
  return down.length > 0 && notice('warn', `${down.join(' and ')} ${down.length > 1 ? 'are' : 'is'} not up, so stopping ${target} as well may cost the site its quorum, and desktops their disks.`)
}

/** @param {Known} known @param {Site | ClusterNode} target */
function drainButton(known, { name, draining, desktops = 0 }) {
  if (!may('admin') || isOld(known)) return null
  const [label, act] = draining ? ['Undrain', () => undrain(name)] : ['Drain', () => drain(name, plural(desktops, 'desktop'), () => caution(name))]
  return button(`${label}…`, act, { 'aria-label': `${label} ${name}` })
}

/** @param {Known} known @param {ClusterNode} n @param {Drain} [drain] */
function nodeRow(known, n, drain) {
  const memory = n.memoryBytes ? `${bytes(n.memoryUsedBytes)} of ${bytes(n.memoryBytes)}` : bytes(n.memoryUsedBytes), part = num(n.memoryUsedBytes) / num(n.memoryBytes)
  return row({ 'data-key': n.name },
    [h('span.name', {}, n.name), muted(n.name === known.site.leader ? ' leader' : n.voter && ' voter'), h('small.line.muted.prose', {}, n.release)],
    h('span.prose', {}, badge(!known.heard ? 'unknown' : (isOld(known) ? 'was ' : '') + (n.up ? 'up' : 'down')), n.draining && badge(drain?.done ? 'drained' : 'draining')),
    known.heard ? h('a', { href: href('desktops', { site: known.site.name, q: n.name }) }, count(n.desktops ?? 0)) : '–',
    known.heard && [h('small.line.muted', {}, memory), n.memoryBytes && meter([[part > 0.9 ? 'warn' : 'idle', part]], memory)],
    drainButton(known, n))
}

/** @param {Drain} d */
const drainNotice = d => notice(d.obstacles || d.cautions ? 'warn' : d.done ? 'good' : 'busy',
  h('b', { id: `drain ${d.target}` }, d.done ? `${d.target} is drained.`
    : `Draining ${d.target}: ${plural(num(d.desktops) - num(d.deleted), 'desktop')}${d.deleted ? ` and ${count(d.deleted)} deleted` : ''} left, ${d.moving ?? 0} moving.`),
  [...d.obstacles ?? [], ...d.cautions ?? []].map(text => h('span.line', {}, text)))

/** @param {Known} known */
function siteCard(known) {
  const { site } = known, old = isOld(known), nodes = site.nodes ?? []
  const drains = !old && (site.draining || nodes.some(n => n.draining)) ? poll('ListDrains', { site: site.name }, 1000).value?.drains : undefined
  const element = card([site.name, ' ', h('span', { id: `health ${site.name}` }, badge(health(known)))],
    [known.heard && h('a', { href: href('desktops', { site: site.name }) }, plural(site.desktops ?? 0, 'desktop')), drainButton(known, site)],
    old && notice(known.error ? 'bad' : '', h('b', {}, `Old: ${lastHeard(known)}. `), known.error, known.error && aboutSilence(known)),
    alarmsOf(site).map(a => notice(isCritical(a) ? 'bad' : 'warn', a.text, adviceOf(a))),
    drains?.map(drainNotice),
    h('div.uplink', {}, direction('In', known.in), direction('Out', known.out)),
    table(['Node', 'State', '#Desktops', 'Memory', '#'], nodes.map(n => nodeRow(known, n, drains?.find(d => d.target === n.name)))))
  element.setAttribute('data-key', site.name)
  element.classList.toggle('old', old)
  return element
}

/** @param {Record<string, string>} params */
export function nodes({ site, only }) {
  const troubled = cluster.sites.filter(k => health(k) !== 'healthy')
  const sites = site ? cluster.sites.filter(k => k.site.name === site) : only ? troubled : cluster.sites
  /** @param {string} label @param {string} value */
  const choice = (label, value) => button(label, () => { location.hash = href('nodes', { only: value }) }, { 'aria-pressed': String(!site && value === (only ?? '')) })
  return [
    h('div.title', {}, h('h1', {}, 'Nodes'), h('div.segments', {}, choice('Every site', ''), choice(`Need attention (${troubled.length})`, 'trouble')), legend()),
    sites.length ? h('div.sites', {}, sites.map(siteCard)) : empty(site ? `There is no site ${site}.` : 'Every site is healthy.'),
  ]
}
