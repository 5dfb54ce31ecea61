// @ts-check
// Views build fresh elements, and patch makes the page match them, so that focus, typing and animations last.
// A string only ever becomes a text node or an attribute's value.

import { isHeld } from './pointer.js'

/** @typedef {Node | string | number | false | null | undefined} Leaf */
/** @typedef {Leaf | Leaf[]} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: any) => unknown)>} Attributes */

const handlers = ['onclick', 'oninput', 'onchange', 'onsubmit', 'onpointerenter', 'onpointerleave', 'onfocus', 'onblur']

/** @param {string} namespace */
const maker = namespace =>
  /** @param {string} name a tag, then any classes, with dots between @param {Attributes} attributes @param {Child[]} children */
  (name, attributes = {}, ...children) => {
    const [tag, ...classes] = name.split('.')
    const element = document.createElementNS(namespace, tag)
    /** @type {Attributes} */
    const all = { ...attributes, class: [...classes, attributes.class].filter(Boolean).join(' ') || undefined }
    for (const [key, value] of Object.entries(all)) {
      if (typeof value === 'function') Reflect.set(element, key, value)
      else if (value !== undefined && value !== false) element.setAttribute(key, value === true ? '' : String(value))
    }
    for (const child of children.flat()) {
      if (child instanceof Node) element.append(child)
      else if (child || child === 0) element.append(String(child))
    }
    return element
  }

export const h = maker('http://www.w3.org/1999/xhtml')
export const svg = maker('http://www.w3.org/2000/svg')

/** @param {string} id */
export const byId = id => /** @type {HTMLElement} */ (document.getElementById(id))

/**
 * Children are matched by their tag and their id or data-key, and failing those by order.
 * @param {Node} node
 */
const identity = node => node.nodeName + (node instanceof Element ? ` ${node.id || (node.getAttribute('data-key') ?? '')}` : '')

/** @param {Node} parent @param {Node[]} wanted */
export function patch(parent, wanted) {
  /** @type {Map<string, ChildNode[]>} */
  const spare = new Map()
  for (const old of Array.from(parent.childNodes)) spare.set(identity(old), [...spare.get(identity(old)) ?? [], old])
  let children = wanted.map(fresh => {
    const old = spare.get(identity(fresh))?.shift()
    return old ? update(old, fresh) : fresh
  })
  const unused = [...spare.values()].flat()
  if (isHeld(parent)) {
    for (const row of unused) if (row instanceof Element) row.setAttribute('inert', '')
    children = [...new Set([...Array.from(parent.childNodes), ...children])]
  } else {
    for (const child of unused) child.remove()
  }
  const focused = document.activeElement
  /** @type {Node | null} */
  let next = parent.firstChild
  for (const child of children) {
    if (child === next) next = child.nextSibling
    else parent.insertBefore(child, next)
  }
  if (focused !== document.activeElement && focused instanceof HTMLElement) focused.focus({ preventScroll: true })
}

/** @param {Node} old @param {Node} fresh */
function update(old, fresh) {
  if (!(old instanceof Element && fresh instanceof Element)) {
    if (old.nodeValue !== fresh.nodeValue) old.nodeValue = fresh.nodeValue
    return old
  }
  const control = (old instanceof HTMLInputElement || old instanceof HTMLSelectElement) && old.type !== 'password' && old !== document.activeElement
  const value = Reflect.get(fresh, 'value')
  patch(old, Array.from(fresh.childNodes)) // before the attributes, since isHeld goes by what was shown
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name)
  for (const { name, value } of Array.from(fresh.attributes)) if (old.getAttribute(name) !== value) old.setAttribute(name, value)
  for (const name of handlers) Reflect.set(old, name, Reflect.get(fresh, name))
  if (control) old.value = value
  return old
}
